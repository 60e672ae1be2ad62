# Going again missed more effects

**Found by** a model-run tester (`restart_doubles_background_program`, `restart_doubles_tasks_rows_in_cache`,
`restart_drops_file_moved_from_cache`, `restart_repeats_request_in_named_pipe`, `restart_runs_replaced_script`).

**How it showed.** A second tester found requests and rows doubled, a file that was moved out of a cache dropped, and a replaced
script run, all with status 0.

**Cause.** The checks left out living programs, tasks' files and removals in caches, pipes that `fopen` opens, and edits that keep
a time.

**Fix.** Each stops the run. So do a link that is pointed elsewhere meanwhile, any static program, a device, and the script's changes
among installed files. Counting tasks' changes there stopped a plain script, and was taken back. Changes under `TESSEL_HOME` are taken for Tessel's own.

**Cost.** Those runs stop for an unfit call.

**Test.** `test_nothing_is_repeated_or_taken_up`.
