# Lines were lost after a task moved an open log

**Found by** a model-run test of the fixes to publishing.

**How it showed.** A task renamed the script's open log, or its folder. Later lines were lost, or went to the wrong file.

**Cause.** A rename reaches the disk as a new file and a removal, and the script still holds the removed file.

**Fix.** Only in part: the call is refused, and nothing is changed, if the log is removed, replaced or cut short and its
name turns up elsewhere, or another file starts with its content. A task that both rewrites the log and gives it another
name is not recognised. An empty log is known by its name, or its stem as a word, in another: any use of its stem refused a task that removed
`run.log` and wrote `run1.txt`.

**Test.** `tests/files/test_folders_in_use.py`.

**Cost.** A correct script is refused, as is a task that copies the open log and then empties it.
