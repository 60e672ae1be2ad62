# Full stores did not stop the job

**Found by** a full run of CI on a5579bf3.

**How it showed.** Both forms of `test_what_a_resume_needs_does_not_give_way` were still at "0 running", with calls waiting, after 180 s.
They had passed in the full run on 67e4d8bc.

**Cause.** A job stops after `STUCK_SECONDS` of setbacks with no calm between them, and a calm was half of that time. The test
sets it to 4 s, so a calm was 2 s. But each setback benches its node, for 0.1 s and then twice as long each time, up to 8 s. From
the sixth on, every pause counted as a calm. The test passed only when the two nodes' setbacks happened to interleave. At the
real 60 s, a calm is 30 s, so no user's job could hang in this way.

**Wrong guess.** Both failures were in one pytest worker, which suggested state that an earlier test had left. Runs by hand
all stopped, since they lacked the test's shorter patience.

**Fix.** A calm is 30 s, whatever the patience. The test that failed is unchanged.

**Test.** `test_a_nodes_longest_pause_is_no_calm` in `tests/runtime/test_setbacks.py` fails without the fix.
