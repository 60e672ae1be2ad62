# Stops and waits that were listed with no script

Each was tried. None of the entries below has had a fix attempted.

| Listed | Outcome |
| --- | --- |
| A lost result of 0.3.2 | Both suspected forms stop the job, and both controls pass: `old_lost_result_differs`. |
| Third copies crowd out an output | `third_copies_crowd_out_output`. Its control passes. |
| `drain` beside lost outputs; a head that cannot leave | `lost_outputs_block_drain`, `head_cannot_leave`. |
| A member that cannot start, or that Slurm's `SIGTERM` has ended | `member_never_starts` shows the first. The second was not run. |
| A sync behind a long call | Four forms in Python did not wait. One that keeps Python's lock does, since the worker's watchdog is a thread: `sync_waits_for_later_call`. |
| A task that is blocked for good | It blocks line by line too. The run names it after ten minutes, as the manual says. No longer listed. |
| Tasks run on for 30 minutes with no script | A node cannot tell a lost script from a paused one, whose tasks must be kept. The manual says so. No longer listed. |
| An account fills the records; a busy thread is refused | Neither was on the list: `account_fills_records`, `busy_thread_is_refused`. |
| A bare `mpirun` | Ten jobs of twelve calls, four at once, all finished. Still suspected. |
| A hang on 800 stand-in nodes | Not run again, on three cores. Still suspected; see [handshake-storms.md](handshake-storms.md). |
