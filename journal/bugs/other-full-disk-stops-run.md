# Another full disk stops a run for the undo log

- **Found by** a model-run tester: `other_full_disk_stops_run`.
- **Showed:** A script that catches a full scratch disk's error was ended in every run, with the log's disk 95% free.
- **Cause:** `room._is_burden` counts the stores of all disks, and not only that of the full one.
- **Open.** See `tests/open_bugs/scripts/other_full_disk_stops_run.sh`.
