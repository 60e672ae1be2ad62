# A folder that a resumed script removed came back empty

**Found by** a model-run check of the promises under faults.

**How it showed.** A task wrote a folder, and the run stopped. The resumed script removed or renamed the folder, which
was there again, empty, at the end.

**Cause.** Publishing the folder again made a leftover of the first run's, and dropped its files but not the folder. The
script's removal was noted only for leftovers that the run had begun with.

**Fix.** A leftover's folder that has been made again, and is empty, is dropped. The removal of any leftover's path is noted.

**Test.** `test_a_folder_that_the_resumed_script_takes_away_stays_away`, in `tests/files/test_run_folders.py`.

**Cost.** None.
