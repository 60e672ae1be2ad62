# A second go spliced two runs, and repeated requests

- **Found by** a model-run tester: `second_go_splices_two_runs`, `second_go_repeats_requests`.
- **Showed:** One command printed one go's seed above the other's result. A local server got a request twice.
- **Cause:** Shown lines were skipped by count, and Unix sockets were no outside effect.
- **Fix:** The second go must print the same bytes, or it is withdrawn and asks. A connection to a Unix socket rules it out.
- **Cost:** An analysis that prints the time first needs `--keep`. Still missed: tasks' connections. A worker's note of them was tried, and did not stop the second go after a call with no paths.
- **Test:** `tests/resume/test_analyses.py`.
