# Tasks' lines in an open log were dropped

**Found by** a model-run test of the script's files.

**How it showed.** The script held a log open in a ReadWriteDir, and tasks added to it. Only the script's lines
remained.

**Cause.** A call waited only if the path itself was open, and the merge then spared the open file.

**Fix.** It waits if any file under the path is open for writing, and that file is written in place.

**Test.** `tests/files/cases/publishing.txt`, `script-and-tasks-add-to-a-log-in-the-folder`.

**Cost.** Such calls wait.
