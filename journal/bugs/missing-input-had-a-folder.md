# A missing input seemed to have its folder

- **Found by** a reading of the code (`missing_input_seems_to_have_folder`).
- **Showed** as `os.path.isdir` being true for a folder that no task had made, above a missing `ReadFile` in a pending folder.
- **Cause.** A worker lays out the folders above each declared path. Only for outputs was it told which ones the pending version has to have.
- **Fix.** Inputs get the same rows in a call's description, which are in no fingerprint.
- **Test.** `a-missing-input-has-only-the-folders-that-a-task-made` in `tests/files/cases/what-became-of-it.txt`.
- **Found while testing this.** A folder that a task made above its own missing input was lost, pending or not, since it counted as a declared path's.
  It is now an undeclared write, unless an output lies in it, and so is kept outside pending folders. Test: `a-task-makes-the-folder-of-its-missing-input`.
- **Left.** A model-run tester showed that the entry still holds for nested declarations, and for a file that an earlier call left missing. It is listed so.
- **Tried for nested declarations.** Letting them use the same rows changed nothing: the layout makes each nested path's folder inside the outer
  one, where the view does not hide it. Not making it would be unchecked there, and so would break a call whose folder an earlier task made undeclared.
