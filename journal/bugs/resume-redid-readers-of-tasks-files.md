# An unedited resume ran readers of tasks' files again

- **Found by** a model-run tester.
- **Showed** as another printed value, after h5py or `tar` read a forwarded file, `copy2` copied an undeclared one, or xarray
  opened a synced one.
- **Cause.** A resume dates those files anew. A given file never noted that its time was this run's. A kept time always counted.
  So did a library's look, though that is only a cache's key.
- **Fix.** The note is made. A done task's undeclared copy gets its source's new time. A library's look counts like a program's.
- **Cost.** A done result keeps the old time, if a library has put that in it.
- **Test.** `tests/undeclared/test_resume.py` and `tests/files/test_pending_times.py`.
- **Left.** `resume_redoes_reader_of_a_time`. Keeping each output's first date would put it before the files that the script
  writes anew in each run. That was not built.
