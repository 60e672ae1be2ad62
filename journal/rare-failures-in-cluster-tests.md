# A search for rare failures in the tests of clusters

One chance failure refuses all of CI, so the tests of `cluster`, `runtime`, `sites` and `promises` were read for orders that they assume.
Each suspicion was then forced. None of these had failed in CI yet.

| Test | What it assumed | How it was forced | Mend |
| --- | --- | --- | --- |
| `test_the_promises_hold_over_second_runs[trials]` | A scan of processes meets a trial that stays for 2 s. Scans took up to 0.7 s at a load of 186. | 5 s between scans | The trial stays until it has been harmed. |
| `test_jobs_are_listed_and_discarded_by_their_owners` | The shared head's log has under 1,000 lines. Each job adds two. | 500 earlier jobs | It reads the whole log. |
| `test_losing_any_part_ends_every_rank_and_only_the_next_attempt_shows` | No process of a machine ends between the listing and the signal. A rank's `touch` can. | A slow child | Those that have ended are passed over. |
| `test_no_process_is_left_behind_though_a_task_is_running` | `psutil.process_iter` gives today's processes. It caches them by id, and ids wrap round every 100 s at 333 forks a second. The testbed then also left that member running. | A stale entry | The cache is cleared first. |
| The same | A killed node's children have ended by the time that the test has listed all processes. | A process namespace of its own, where that list is short | It waits for them. |

Two suspicions did not hold. The tests in `test_orphans.py` pass with the script's children in either order, and `test_carriers.py` passes
with a pause between its two looks at a child.

All 569 tests of `cluster` and `runtime` passed once at a load near 180, while their runnable processes were stopped at random for up to 1.2 s.
So did those of `accounts` and `insight`, with process ids made to fall as at a wrap. Those stops can themselves break a starting `mpirun`,
which forwards `SIGCONT`.
