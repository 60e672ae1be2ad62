# Searches for modules and libraries left no reads

- **Found by** a model-run tester (`program_misses_new_module`, `new_library_on_path_keeps_old_result`).
- **Showed** as a Python program that missed an earlier task's module, and a resume that missed a new library earlier on
  `LD_LIBRARY_PATH`.
- **Cause.** Only what was found was noted.
- **Fix.** Each name that a program's import system seeks in a folder is a look there (`intercept/modules.c`). So is each
  library's name in the folders before its own.
- **Cost.** Some hundred more reads for a Python program, and one for each library and folder.
- **Test.** `a-program-looks-for-a-new-module` in `tests/undeclared/cases/dependence.txt`. And
  `test_a_library_that_comes_earlier_on_the_path_runs_its_users_again` in `tests/undeclared/test_resume.py`.
- **Rejected.** A listing for `*.py`: members that each write and run a script of their own would be serial.
- **Still missed.** Compiled modules, libraries that `dlopen` seeks, and the script's replayed programs.
