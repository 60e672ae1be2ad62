# The advice for a full disk deletes others' rows

- **Found by** a model-run tester: `full_disk_advice_deletes_others_rows`.
- **Showed:** A user deleted the folder that the message offered. The resume ended with 0, and a finished job's row was nowhere.
- **Cause:** `room.prepare` offers all leftovers. Among them is the only copy of the rows that are to follow the resumed run's.
- **Open.** See `tests/open_bugs/scripts/full_disk_advice_deletes_others_rows.sh`.
