# A trial with no answer passed for a difference

**Found by** a model-run tester, with `pause_discards_done_results`, `sick_node_fails_trial` and `pause_fails_library_trial`.

**It showed as** a stop that blamed SciPy's state, after two nodes paused or one fell sick. The next run did the done tasks again
in the script, and printed other random values with status 0.

**Cause.** The master answered nothing if an input was out of reach or the unit came back. The script tried five times in ten
seconds, and took that for a difference.

**Fix.** The master treats a trial as a task: it waits for inputs, has lost ones remade, benches the node, and places it again.
Missing GPUs or 32 kills stop the job with no verdict. Only eight crashes of the call itself count as a difference. If the kept
worker is lost on the way, one new worker runs all the calls in one unit, which needs no loop.

**Cost.** A trial whose GPUs are gone needs them back. It used to send the tasks to the script.

**Test.** `test_a_trial_that_keeps_being_killed_gives_no_verdict`, in `tests/residue/test_private.py`.
