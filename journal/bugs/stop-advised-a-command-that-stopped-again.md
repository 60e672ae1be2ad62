# A stop advised a command that stopped again

**Found by** CI, where `test_a_trial_whose_gpus_are_gone_stops_the_job_with_no_verdict` in `tests/residue/test_private_with_gpus.py`
failed, and by a second reader of the tests.

**How it showed.** A trial, a cache or a library's setting stopped the job with "Run the same command again". That run printed
nothing, and asked for `--undo`.

**Cause.** A rerun had begun to [wait for `--undo`](same-command-drew-done-results-anew.md) where done calls would run again, and
these messages had not changed. At first only the tests were changed: seven of them added the flag, and still asserted the old advice.

**Fix.** The messages say to add `--undo` if a line above asks for it. Only the fallback can tell, as the run ends, and it prints that line.

**Test.** Those seven, and `test_a_loss_during_a_trial_on_two_nodes_changes_no_verdict`. Each now reruns as the stop says, by `as_advised`.

**Cost.** None.
