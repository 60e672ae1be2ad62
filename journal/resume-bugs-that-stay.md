# Small fixes of resumes that were tried, and left out

Each patch was one or two lines. Each made its entry in `tests/open_bugs` right, and another script worse.

| Entry | The patch | What it broke |
| --- | --- | --- |
| `restart_undoes_finished_cells` | Mark a notebook's calls as a script's are. At shutdown, go back to the first unfinished one, and commit. | After `step(state); touch(done0); step(state)` with the second step unfinished, `done0` was committed, and `state` lacked the first update. A mark in an `np.memmap` was committed too. Those losses are silent. Today's is named, and the files return or are saved. |
| `other_variable_loses_done_tasks` | Leave the job unfinished if its runs had other variables. | A stop under `VERBOSE=1`, and two clean runs without it: the second undid the first, and the counter ended at 110, not 120. |
| `deadline_frees_results_that_tasks_read` | Also keep a result that has outlived a wait since a call last got it. | `new = step(state); sync(diff(new, state)); state = new` has the same drops. For 60 steps of 2 MB, the stores' peak went from 10 MB to 238 MB, and it grows with the steps. |
| `dated_part_returns_after_edit` | Save a leftover if the new run has made any file in its folder. | After an edit from members 0 and 1 to members 2 and 3, the first two no longer returned, as they are promised to. The scripts [make the same calls](edits-between-runs.md#what-cannot-be-done). |
| `handler_wants_a_spent_value` | A handler protects no done results after an edit. | An edited script that failed early, with a `finally` that saves its state, had all done steps discarded. The stop that stays loses nothing. |

The first needs each cell's files to be a transaction of their own. The second needs a finished job to keep another environment's
results, for a run that cannot be told from a new job. Both are new mechanisms, and neither was built.

The last was [mended in a narrower way](bugs/tidying-resume-discarded-done-steps.md).

## A restart while lines are ahead

Three more ways to mend `restart_undoes_finished_cells` were weighed against the code. None was run.

| Way | Why not |
| --- | --- |
| At shutdown, cancel the calls and go back as an interrupt does, and then commit. | What later calls and cells wrote is moved into the job's folder, which the commit removes. Today all of that can be resumed. |
| The next kernel keeps the paths that only earlier cells changed. | The log has only a path's first change, and a first run does not note that a new file has gone. So a later append or removal would be kept, without the update that it records. |
| The same, by the second log, which has every change since a call. | Its records go as tasks end, and none is made while no task is pending. It would serve only a cell whose first call is unfinished. |

## A refused script's pools

`refusal_waits_for_a_pool` was reproduced, and no patch was run. Python joins a pool's threads after any error, and nothing tells work that waits for a
later line from work that is slow. Not waiting would keep a script whose pool is still calling tasks from starting again by itself.

## Found late, and not attempted

A model-run tester found these, and 0.4.0 has all three.

| Entry | Cause | What a fix must mind |
| --- | --- | --- |
| `copied_project_with_script_above_updates_twice` | The log and its flag are named by the script's whole path, if that is outside the job's folder. | A relative name would lose the log when the folder moves without the script, which works today. |
| `discard_of_moved_job_strands_input` | The job goes, its log stays, and `--moved-from` wants a job. A run with no ledger needs none. | That refusal also catches a mistyped folder or cluster. |
| `owners_discard_misses_renamed_folder` | The heads tell of a discard by the job's name, which goes with the old path. | They would have to be asked about the log's owner. |

`note_beside_script_stops_second_go` came later still, and its script is right on 0.4.0. `importlib.metadata` lists the script's folder, and
that counts as the script's own listing. It could be hidden, as the import system's is. That was not tried, since it also changes which
leftovers return for every script that imports SciPy. The stop loses no file.
