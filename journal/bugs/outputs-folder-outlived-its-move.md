# An output's folder outlived its move

- **Found by** a model-run tester (`outputs_folder_outlives_its_move`).
- **Showed** as a missing header, or `FileExistsError` from a bare `mkdir`.
- **Cause.** Any folder in a pending one was taken to be there.
- **Fix.** The worker asks the pending folder's version.
- **Cost.** None.
- **Test.** `an-outputs-folder-that-a-task-has-moved` in `tests/undeclared/cases/dependence.txt`.
- **Still missed.** The folder of a `ReadFile`.
