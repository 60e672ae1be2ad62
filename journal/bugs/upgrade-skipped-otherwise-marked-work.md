# After an upgrade, work that was marked by a folder or a removal was skipped

- **Found by** a model-run tester. 0.4.0 has it too.
- **Showed:** A stopped job of 0.2.0 was undone, and then skipped the years whose inputs it had removed or moved, or that it had marked with a folder or a file elsewhere. The status was 0.
- **Cause:** Those releases noted none of the script's own changes, and only files in the job's folders were doubted.
- **Fix:** For those releases, so is any file or folder from the job's time that the run has found, a folder of the job's that it has searched and that changed then, and a searched folder from which it has taken an old file. The run is then undone, and asks.
- **Failed first:** Doubting every folder by its time. `/` had changed while a test's job ran, and the job was asked about it.
- **Cost:** Such a job may be asked once with no need.
- **Not done:** A folder that also holds the job's noted or new files is not doubted for its time, since that says nothing.
- **Test:** `test_work_that_is_marked_otherwise_is_not_lost`, in `tests/resume/test_old_journals.py`.
