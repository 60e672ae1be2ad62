# A denial on a node became an answer

- **Found by** a model-run tester (`task_cannot_write_in_own_folder`, `glob_misses_private_folder`).
- **Showed** under `--as-owner`, as missing rows and an empty glob, with status 0.
- **Cause.** The view tested the disk with the worker's account, and nothing noted a denial.
- **Fix.** A denial is a read. If the script's account has that right, the task runs again and is given the file or folder.
- **Cost.** A function's first such calls run twice.
- **Test.** `tests/accounts/test_denials.py`.
