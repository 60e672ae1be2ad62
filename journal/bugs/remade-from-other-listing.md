# A result was made again from another listing

- **Found by** a model-run tester (`unstored_result_remade_from_new_forcing`).
- **Showed** as 2.0 for 1.0, after the script had added or removed an input.
- **Cause.** A task that was made again compared only files with files, and none that it wrote.
- **Fix.** It compares kinds, listings, large files' times and the files that it updates too.
- **Cost.** More such resumes stop once, and then do the call anew.
- **Test.** `test_a_result_that_was_never_stored_is_not_remade_from_a_changed_file` in `tests/undeclared/test_resume.py`.
