# `how` credited a run with another file

**Found by** a model-run tester (`how_credits_run_with_other_file.sh`).

**It showed as** no mark on an input or output that `cp -p` had replaced with an older file.

**Cause.** Where the logbook has no checksum, only a later modification time counted.

**Fix.** A later change of the inode marks the file as perhaps replaced, and withholds an output's crate. That needs nothing
new in a logbook, so it works for older ones.

**Cost.** `chmod`, a new hard link or a restore gets that mark too.

**Test.** `tests/logbook/test_how.py`.
