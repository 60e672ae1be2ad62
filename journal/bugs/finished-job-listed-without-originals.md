# A finished embedded job was listed as unfinished, without its originals

**Found by** `test_the_promises_hold_over_second_runs[ends]`, once, in a rehearsal of CI on a busy machine.

**How it showed.** A script was killed as it ended. `tessel jobs` listed its job as unfinished, though some of the originals that a resume needs were gone.
The files were complete, and the next run rightly said that the job had finished.

**Cause.** After the job's commit the script removed the originals first, and took the embedded job off the list afterwards.

**Fix.** It takes the job off the list, or marks it kept, first. The fault test is unchanged.

**Test.** `test_nor_is_it_unfinished_once_its_originals_have_gone`, and a kill between the two steps, in `tests/files/test_endings.py`.

**Cost.** None.
