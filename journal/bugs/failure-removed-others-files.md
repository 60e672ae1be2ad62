# A failure removed other programs' files from a folder

**Found by** a model-run test of the fixes to publishing.

**How it showed.** Notes saved in a member's pending folder were gone after a task failed, if a later call had taken the
folder above.

**Cause.** That call took over the member's base. When the table was set back, the member had none, so everything on disk
that its version lacked counted as removed by a task.

**Fix.** When a folder is given up, the entries inside it get their parts of its base.

**Test.** `tests/files/test_folders_in_use.py`.
