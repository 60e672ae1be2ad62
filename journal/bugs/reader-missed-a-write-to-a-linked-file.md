# A reader missed a write by a file's other name

- **Found by** a model-run tester.
- **Showed** as old bytes, if the reader retired in one batch with the writer.
- **Cause.** The names were still two files on the disk, so the check saw no link.
- **Fix.** A batch ends at a write to a file that a task has linked.
- **Cost.** None.
- **Test.** `tests/files/cases/twins.txt`.
