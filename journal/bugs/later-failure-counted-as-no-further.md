# A run that failed at a later task counted as no further

- **Found by** a model-run tester. 0.4.0 has it too.
- **Showed:** A script caught one failure, and called ten members. One run ended at member 2, and the next at member 7. The third tried the caught failure
  again, took another branch, and ran the done members again.
- **Cause:** How far a run got was the number of calls that it had made. A script runs ahead, so that was the same in both.
- **Fix:** It is the first failure that the script has not got past, if there is one.
- **Cost:** None.
- **Test:** `test_it_stands_while_each_run_fails_at_a_later_one_of_the_same_calls` in `tests/resume/test_caught_failures.py`.
