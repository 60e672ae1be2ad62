# Going again repeated or lost things

**Found by** a model-run tester (`restart_keeps_redirection`, `restart_repeats_spooled_request`, `restart_loses_typed_input`, `restart_redraws_done_results`,
`restart_repeats_writes_in_cache`, `restart_runs_edited_script`).

**How it showed.** A run that started again printed to a redirection of the first go, read the terminal anew, redrew an earlier
command's results, doubled rows in `~/.cache`, and ran a script that had been edited meanwhile. A test also showed a library
reading its file later than line by line, since only the later line had gone to the script.

**Cause.** The conditions for going again left those out.

**Fix.** Each stops the run. The terminal is watched with inotify. A library that reads a file once blames all lines. A new file
that a stranger has taken away counts as an effect. One that a stranger has only read cannot be told.

**Cost.** A resumed job stops once for an unfit call. So does a run that fills a library's cache on disk.

**Test.** `tests/script/test_going_again.py`, and `test_a_change_that_the_library_would_miss_is_refused`.
