# A result that was never stored was made again from a file that had changed

**Found by** a model-run check of the promises under faults.

**How it showed.** Tasks read an undeclared `forcing`, which the script later rewrote. An edit asked for one of their
results, which had never been stored. The resume printed what the new `forcing` gives, with status 0.

**Cause.** Such a result has no checksum. Only its done readers checked it, and they can be coarse.

**Fix.** A revived task is already given its old report. The worker now fails the attempt if a file that it read has
another size or digest, and an output that is used has no checksum. The job stops, and the next run does the call anew in
its place.

**Test.** `test_a_result_that_was_never_stored_is_not_remade_from_a_changed_file`, in `tests/undeclared/test_resume.py`.

**Cost.** The stop comes even if the change would not have mattered, and after lost copies it asks for `--fresh`.

**Still open.** Listings, files that the task also writes, and large files of the same size are not compared. Nor is
printed text: tasks that print or log times would stop every such job.
