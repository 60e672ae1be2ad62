# An exclusive create overwrote the old file

**Found by** a model-run test of the script's files.

**How it showed.** A task opened its WriteFile with "x" or clobber=False, and replaced an older file.

**Cause.** A task finds nothing at a WriteFile unless its code looks for it, and these did not count.

**Fix.** They do, with `O_EXCL`, `cp -n` and `set -C`.

**Test.** `tests/files/cases/publishing.txt`, `exclusive-creation-meets-the-old-file`.

**Cost.** Such calls wait for the last writer. It is told from the user's code, so a guard inside a library or a
compiled program is still missed.

**Rejected.** Refusing every exclusive open that the view sees: cp, tar and gzip open so, and then overwrite if they
may.
