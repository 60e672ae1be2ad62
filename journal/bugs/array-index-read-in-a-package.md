# An array's index was missed in a package

- **Found by** a model-run tester (`array_index_read_in_a_package`).
- **Showed** as member 1 undoing stopped member 0's row, when the index was read in `model/settings.py` or in a loop over names.
- **Cause.** Only the files beside the script were searched, and only for a look-up with a literal name.
- **Fix.** The modules and packages that `import` lines lead to are searched too, beside the script and on `PYTHONPATH`. Any
  string with the name counts.
- **Cost.** Reading those files at the start of an array's task.
- **Test.** `tests/resume/test_arrays.py`.
- **Left.** Programs, installed packages and computed names; the open bug of that name shows it. A job must be chosen before its
  first line runs. Counting the index always would give each link of a chain of restarts a job of its own.
