# A full disk cost the originals, even in a dry run

- **Found by** a model-run tester: `full_disk_discards_originals`, `dry_run_deletes_finished_outputs`, `resume_needs_room_twice`.
- **Showed:** Another program filled the disk for a while, and the job could no longer be undone. A dry run deleted finished outputs. A resume filled the disk with hidden leftovers.
- **Cause:** The watcher and the observer gave before-images up for room, and never a leftover.
- **Fix:** Only recorded programs go, and leftovers whose paths have the same bytes. Then the run ends with its log whole, and names the way on. Each run holds 1 MB spare for its own undo. Failing the call instead was rejected: the script could catch that, and writes through mappings cannot be failed.
- **Cost:** A job that fits its disk only by removing its inputs now stops, until they are untracked. A kernel dies there. A run that nothing can resume still drops its log.
- **Test:** `tests/undo/test_disks.py`.
