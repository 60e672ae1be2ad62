# Tests that failed, or proved nothing, on a busy machine

**Found by** runs of the suite at a load of over 100 on 32 cores, and a model-run review of the tests.

| Test | Cause | Fix |
| --- | --- | --- |
| `test_collector.py` counted 41 runs of 40 tasks. `test_upgrade.py` and `test_back_pressure.py` count likewise. | A task that was 0.2 s late could get a second attempt. | No task gets one now; see [rival-attempts.md](rival-attempts.md). |
| A notebook's cell had text on standard error. | It lasted 5 s, and showed its progress. Running the tests that compare standard error with that time near zero found no other. | Progress is off in that test. |
| Hypothesis's tests | Outside CI each example had 200 ms, and examples were drawn anew. | The profile for CI is always used. |
| A short script is quiet | It accepted any text if the run took 5 s. | The script's clock is stopped, and no text is accepted. |
| `test_late_records.py`, `test_overtaken.py` | They slept for a race to arise. | They wait until it has. |
| `test_pages.py` | It passed where no array got a guard. | A new test needs one, or shows as skipped. |
| `test_why.py`, one slow task among quick ones | It took the first report whose worst limit had that name, which just after the start can be the quick tasks' line. Random pauses of the processes showed it. | It waits until the slow task has cost more than all the others. |
| The simulator no longer missed the announcements of positions | Only about one seed in 50 showed their lack, so any change to the master could fail the test. | A story written for it shows it in 30 seeds of 30. |

`test_a_job_of_an_earlier_release_may_be_edited_before_it_resumes` once counted two starts of a task, on Python 3.14 under load. It allows the job one stop, and the task
often starts just before that. A second start is now allowed only if the stopped run had started it and had not printed its result. Syncing before the call was tried
first; that adds tasks, and the earlier releases knew calls by position.

`test_an_updated_input_is_restored` read the links of all stashes in `/dev/shm` to find its own, and once met another test's as it went. It now passes over those.

`test_terminal_shows_output_at_once_and_prompts_in_turn` failed once in a rehearsal of CI. Its first task took over 5 s to start, so
Tessel rightly showed its progress on the same terminal. The test turns progress off, and still compares the whole screen.
