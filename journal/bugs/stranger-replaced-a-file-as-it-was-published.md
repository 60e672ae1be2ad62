# Publishing took away another program's new file

- **Found by** a reading of the code. It was listed with no test.
- **Showed** as status 0 and a lost file, if a program renamed its own onto the path while a task's update was built or logged.
  Its writes to a linked or open file were lost too.
- **Cause.** The check came before the building and the undo log's sync, and then a plain rename took whatever was there. An
  update in place emptied the file first.
- **Fix.** The rename is an exchange, which is taken back unless the file that came out is the one that was checked. Where the
  file system has no exchange, the file is moved aside, checked, and the new one linked to the free name. An update in place
  writes only the blocks that differ, each checked just before, appends the rest, and compares at the end. The run stops with the
  other's bytes in place.
- **Cost.** On NFS and Lustre the name is missing for an instant, and there are three more calls for each replaced file. Neither
  was tried. An update in place reads the file twice more.
- **Test.** `tests/undeclared/test_last_moment.py`.
- **Left.** A write in place to the very block between its check and its writing. No call compares and writes in one step, and
  line by line the task's own write has the same race.
