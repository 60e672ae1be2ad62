# Jobs lose each other's appended rows

**Found by** a model-run tester of clients and connectors.

**How it showed.** Three tasks of a batch array ran at once, and their calls appended to one undeclared table. All ended
with 0, and it had 442 of 600 rows. With four, the table's older rows went too in 3 of 15 rounds. Some collisions stop a
job instead.

**Cause.** `_joined` in `paths/undeclared/writes.py` copies the file and adds the rows, and `Disk.publish` replaces it,
with no lock. The base is taken only after the copy. Older rows probably go when a job copies while another overwrites
in place (`Update._put`), as it does if the file has an undo log's link.

**Open.** `tests/open_bugs/scripts/array_loses_appended_rows.sh` shows it.
