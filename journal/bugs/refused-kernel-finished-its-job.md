# A kernel whose first call was refused finished its job

- **Found by** a model-run tester (`nb`).
- **Showed** after an upgrade: the kernel was asked about old results and restarted, and the next one repeated the dead kernel's
  updates.
- **Cause.** At shutdown it counted as a kernel with no call. It had written a file, so it committed, and the undone files
  returned for good.
- **Fix.** A resumed kernel that has tried to start its job, and could not, leaves it unfinished, as a script does.
- **Cost.** The next kernel undoes its changes too, and says so.
- **Test.** `tests/insight/test_notebook_files.py`.
