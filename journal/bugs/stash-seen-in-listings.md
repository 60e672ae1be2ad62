# The script's listings found stashed originals

**Found by** a model-run test of the script's files.

**How it showed.** At the top of a volume, rglob("*.txt") gave six files and not three.

**Cause.** The stash must be on the files' own file system, and there it lay in the script's folder.

**Fix.** While it does, os.listdir and os.scandir leave it out, and so does all that is built on them.

**Test.** `tests/files/test_sharing_folders.py`, `test_no_listing_shows_a_stash`.

**Cost.** None. Other programs, such as find, still see it.
