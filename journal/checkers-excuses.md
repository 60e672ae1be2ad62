# Taking the excuses out of the other checkers

A model-run review listed the checks that passed what they should have judged. A model that had written none of them changed them.
The simulator's are in `simulators-excuses.md`.

## Removed

| Excuse | Now | What fails now, and passed before |
| --- | --- | --- |
| A job that a head has lost may give other values, and run done tasks again | It gives the same values, or is refused for lost records | The false records "empty head, ..." |
| After one loss of power, any torn file passes | None does | "torn in a resumed run" |
| Only a job's first run shows files in order | Each does | "gap in a resumed run" |
| A story may be refused in any words, after any edit or variable | Four causes, each with its message | "new argument refused", and four more |
| A new job may follow `kill -9` at the end | Never | "kill -9, then a new job" |
| Values are compared only with the run just before, even a refused one | With all since the last change | "lost job starts again" |
| `laptop.py` allows one more block after each cut | One for each finished job | It found `bugs/clean-finish-refused-after-power-cut.md` |
| Random programs may print anything before a refusal | Only the start of the oracle's output | A planted line |
| Random resumes leave out the script's own changes | They have them | Release 0.3.0, on seed 6 of `test_right_after_a_kill` |
| Any extra file passes after an edit | None does, in `test_edits.py` or the resume generator | A planted file, tried only in the first |
| The generator lists every folder of random names | Only if the plan has an edit | Nothing was planted |
| CI skips tests if it lacks root or a program | `tests/test_machine.py` fails | A shorter `PATH` |

Three jobs in five hid their history as a library's cache, which Tessel had begun to track. Discarded attempts then logged nothing, so
the judge was partly blind, and reported revocations with no stale read. All jobs now use an untracked path.

That turns trials off. So the load of a model-run tester's checker came in as *studies*, whose attempts print their marks. CI runs
two, and a check with `--undeclared --local`. That tester's admitted accounts, its loss of both copies and its second `--reuse` job
were not taken over.

One rule was loosened. After a refusal, `nothing_lost` wanted the stopped job's marker kept, which goes when a script ends by itself.

## Kept

| What passes | Why |
| --- | --- |
| A file that is torn between a loss of power and the resume | Line by line, an unsynced file is too. The resume undoes it, and `--keep` is refused. |
| A refusal after a stage is turned off | The script would update kept files twice. Where undoing may do harm, the run must ask. |
| A refusal after `kill -9`, if all files are complete | It is what prevents the second application. |
| After lost records, fewer skips than the old ledger had | That is beyond the failure model. All that was shown must still be skipped. |
| A failing study has only repeatable tasks | Not allowed: it avoids the open bug `failure_reruns_overtaken_task`. |
| No fault lasts a minute, or takes both copies | Two copies are the promise. `test_crashes.py` has what lies beyond. |
| The generator waits for the seal before a query | Before that, a change may pass for the job's, which is a stated limit. |
| A forecast is held against calls, and not attempts | It counts calls. A call that read a stale undeclared file runs twice. |
| A caught failure stands for one more run | A resume must take the same branch: `bugs/caught-failure-changed-on-resume.md`. |
| CI samples steps and seeds | Its time. `EVERY_STEP` and `TESSEL_TEST_SEEDS` give the rest. |
| Skips for a kernel, a file system, an optional library or a shallow clone | `.ci/run` does not control those. |

## Tests that had been weakened

- `test_a_file_is_not_cut_under_a_running_job` has its empty table again, in the order that the manual now gives.
- `test_programs_and_their_libraries_are_noted` took the misses that it expected from the result. It names them.
- `test_outputs_that_made_room_come_back_if_the_run_is_withdrawn` was thought hollow, but `refusal` compares every file. What it did
  not show was that room had been made. It does now, and fails without `give_back`.
- The three tests of a lost head in `tests/files` assert a refusal, and then all that they did before.
- `test_other_jobs.py` went from ten rounds to four, but its jobs now meet before each call too, and it has one more kind of update.
