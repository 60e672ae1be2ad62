# Folders' modes were lost, or set too early

- **Found by** a model-run tester (`private_modes_are_lost`, `folder_is_protected_too_early`).
- **Showed** as a 0700 folder and a 0600 log that ended readable by all, and a `chmod` that shut out an earlier task.
- **Cause.** Given folders had the usual mode, and only a folder's write bit was published. The disk's folders were changed in
  place. `fchmod` did not end an append.
- **Fix.** Folders are given with their modes. A `chmod` is noted, shown to the task, and made as it retires
  (`intercept/permissions.c`). A task runs again if it saw an outdated mode, or copied one that was too open.
- **Cost.** Tasks that look at a folder while an earlier one changes its mode run again.
- **Test.** `private-modes` and `a-folders-mode-changes-in-program-order` in `tests/undeclared/cases/dependence.txt`.
- **Still missed.** Times, owners and extended attributes of the disk's folders are changed in place. So is a mode that lets the
  owner in.
- **Regression,** found by a model-run tester before any release (`protect_then_clean`). A later task removed a file from a folder that an
  earlier one had protected. It now runs again, and is denied. The run also stops if the script used the folder's mode too early. The last
  two tests of `tests/files/test_protection.py` show both.
- **Also found by that tester.** `folders_mode_overtakes_script` left 0775 where the script had set 0700. The run now [starts again](links-and-modes-ended-the-run.md).
  `ensured_folder_shows_usual_mode` showed a task 0755 for a folder that was made as 0700, since it was given a later task's `makedirs`. The mode
  of all that tasks have left is now checked: `modes-of-what-is-handed-on` in `tests/undeclared/cases/dependence.txt`.
