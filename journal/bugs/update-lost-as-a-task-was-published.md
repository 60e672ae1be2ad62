# Another program's update went as a task's was published

- **Found by** a reading of the code.
- **Showed** as a lost append, with status 0, once it was forced to come at that moment.
- **Cause.** The file was compared with what the task had read, and then replaced, with the staging of the new one in between. A
  file that the task had renamed was not compared again at all.
- **Fix.** The status from the comparison is the base of the update. The old file is held over its replacement or removal. If it
  has changed or has a writer then, it is saved through `Saver.drop`, and the run stops.
- **Cost.** Four system calls and a test for writers, for each file that is replaced.
- **Test.** `tests/undeclared/test_last_moment.py`.
- **Left.** A stranger's rename between the last `fstat` and ours, and a write during an update in place. The other removals in
  `paths/` and `script/` were read: they take Tessel's own drafts, placeholders and spools, or what the script or a task destroys
  line by line, and go into the undo log.
