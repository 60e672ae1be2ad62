# A folder had the wrong time or device

- **Found by** a model-run tester (`folder_keeps_old_time`, `run_folder_is_on_another_device`).
- **Showed** as `make` missing a new file in a folder, and `git` and `tar --one-file-system` stopping at a run folder under
  `--local`.
- **Cause.** Names come and go in the private tree, which may be on another file system.
- **Fix.** A folder of the disk's shows the private one's time once the task has changed its names. A private folder shows the
  device of the nearest one on the disk.
- **Cost.** A system call for each new name, and one or two for a folder's status.
- **Test.** `a-new-name-moves-its-folders-time` in `tests/undeclared/cases/dependence.txt`. And `tests/view/test_devices.py`.
- **Still missed.** Static programs, files' own devices, and the time that an earlier task's pending names would give a folder.
