# A task's `rmdir` deleted a full folder

- **Found by** a model-run tester (`rmdir_deletes_users_folder`, `rmdir_deletes_full_folder`).
- **Showed** as members' files, or a folder that no task wrote, gone with status 0.
- **Cause.** A folder that a task is given is an empty private one. Removing it noted no listing, and publishing removed the whole
  tree.
- **Fix.** Each `rmdir` is a listing. As a guard, publishing stops the run if a folder that is to go holds other names than the
  task listed, or if a file would replace a folder.
- **Cost.** One more listing of each removed folder, in the script.
- **Test.** `rmdir-of-a-folder-that-is-being-filled` in `tests/undeclared/cases/dependence.txt`.
