# `fetch` gave an original that a resume had restored

**Found by** a model-run tester (`fetch_gives_restored_original`).

**How it showed.** In a resume, `fetch` of a file that a running task was to write undeclared gave its content from before the
job.

**Cause.** The file was dated by its change time, which the undo had renewed.

**Fix.** Its time of modification must be this run's too.

**Cost.** A file that this run has copied with its old time is refused. It is on the disk.

**Test.** `tests/sites/cases/fetch_refuses_restored_original.sh`.
