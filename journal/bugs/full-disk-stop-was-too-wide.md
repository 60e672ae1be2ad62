# The stop for a full disk gave bad advice, and came for any disk

- **Found by** a model-run tester: `full_disk_advice_deletes_others_rows`, `other_full_disk_stops_run`.
- **Showed:** It offered a folder for deletion that had the only copy of others' rows. A full disk that held none of the log ended the run.
- **Cause:** Both came with the fix that keeps originals on a full disk.
- **Fix:** Only folders with nothing of others' are named. Only stores on a disk that is full count.
- **Cost:** None.
- **Test:** `tests/undo/test_disks.py`.
