# A WriteDir found a folder that a task had removed

**Found by** a model-run test of the script's files.

**How it showed.** shutil.move into the path nested the run one level too deep.

**Cause.** The worker made an empty folder whenever an earlier task had written the path.

**Fix.** After a task that had the folder as a ReadWriteDir, the next WriteDir is given what that task left.

**Test.** `tests/files/cases/publishing.txt`, `write-dir-after-a-task-removed-the-folder`.

**Cost.** That call waits for the earlier one, so rounds that reuse one folder in this way do not overlap.
