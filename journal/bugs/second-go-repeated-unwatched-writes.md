# A second go repeated unwatched writes, and took up removals

- **Found by** reading the code.
- **Showed:** Rows were doubled under `TESSEL_HOME`, in a node's `TMPDIR` and among installed files. A file that a stranger had removed was missed if it was empty, listed or only probed.
- **Cause:** All of `TESSEL_HOME` counted as Tessel's, and only untracked paths as tasks' effects.
- **Fix:** Any change that a task makes in place is an effect, unless it is in the node's own folders. All that the run found, missed or listed is looked at again.
- **Cost:** A folder's first listing reads it twice, and stores its names.
- **Test:** `tests/script/test_going_again.py`.
