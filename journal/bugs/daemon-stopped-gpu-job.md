# A data loader that a GPU call left stopped the job

- **Found by** a review of [spent-worker-ended-helpers.md](spent-worker-ended-helpers.md), whose fix caused it.
- **Showed:** Of 16 plain scripts with `gpus=1`, three stopped so: two with a persistent `DataLoader`, and one with its own thread that samples memory. Such calls cannot
  run in the script instead. Thread pools, process pools, joblib, tqdm and a prefetching thread did not stop.
- **Cause:** The worker ends with the call, and any fork of it counted as a helper of the user's, whose loss stops the job.
- **First fix, undone:** Every daemon got only a notice, since Python's exit would end it too. A model-run tester then lost the rows of a metrics writer, whose daemon thread
  an `atexit` handler drains. Keeping the worker was rejected too: it would hold the devices' memory against other jobs.
- **Fix:** A forked daemon of `multiprocessing` whose target is a library's function counts as that library's pool, as joblib's processes do.
  The same tester then lost a save that a `multiprocessing.Pool` had begun, so its processes do not count. Another library's daemon that is in the middle of the user's
  function is still lost with no notice, as in 0.4.0. No script shows that.
- **Left:** The user's own thread still stops the job, though 0.4.0 went on: `helper_ends_with_gpu_call`. So does a loader's worker that is not forked.
- **Test:** `test_only_a_users_helper_stops_a_job_by_ending_with_a_gpu_call` and the test after it, in `tests/files/test_late_writers.py`.
