# A task protects its output's folder

- **Found by** a model-run tester (`task_protects_its_outputs_folder`).
- **Showed** as a bare `PermissionError`, and no output.
- **Cause.** The folder's mode was set before the declared file was published.
- **Fix.** The folder is opened for the outputs of that call and earlier ones, while each is put there.
- **Cost.** Two `chmod`s for each such output.
- **Test.** `tests/files/test_protection.py`.
