# Which open bugs are regressions

Nothing that is right on `c57ca8d3` should be wrong or stopped. So each of the 115 open bugs' scripts that are new or changed since then ran on that release, once.
Two use `checkpoint()`, which is new. Fourteen were right there. Ten others were [judged apart](#the-ten-that-need-more).

| Script | Kind | Outcome |
| --- | --- | --- |
| `inner_iterator_loses_its_identity` | Wrong answer | [Mended](bugs/iterator-inside-a-container-hid-results.md), for iterators over lists. |
| `ending_thread_stops_second_go` | Refusal | [Mended](bugs/refused-script-waited-for-its-helper.md), for threads that end within 5 s. |
| `resume_blames_a_stranger_for_a_link` | Refusal | [Mended](bugs/returning-link-was-a-new-file.md). |
| `restart_undoes_finished_cells` | Loss, with a notice and a copy | **Open.** The old way lost updates silently; see [what was tried and weighed](resume-bugs-that-stay.md#a-restart-while-lines-are-ahead). |
| `handler_wants_a_spent_value` | Refusal | [Mended](bugs/tidying-resume-discarded-done-steps.md), for a handler that goes on with its `for` loop. The rest is **open**, and the script now has a `while` loop. |
| `zarr_append_beside_lazy_dataset_is_serial` | A script is serial, and a notebook's cell fails | [Mended](bugs/append-passed-for-an-overwrite.md), if the append leaves the old chunks alone. The rest is **open**: `zarr_append_into_a_chunk_is_serial`. |
| `cached_timing_runs_calls_twice`, `column_named_as_a_global_is_serial`, `existence_tests_run_a_call_twice`, `name_registered_by_each_call_is_serial`, `optional_import_that_registers_is_serial`, `returned_set_is_slow_to_search`, `same_log_format_is_serial`, `static_program_reads_slowly` | Slower, with the right answer | **Open.** Not attempted. The changelog has most among its costs. |

`unsorted_result_starts_run_again` had seemed right there, since it only looked for a second start. That release prints `[1.]`, where line by line
gives `[0.]`, and the script now checks that too. For a matrix whose sums are the same in any order, the second start and the failed cell are new, and stay.
To spare them, the reader would have to be taken back and given the sorted matrix, and a call cannot be sent a form for an input that is a version.

Two scripts from outside the repository had seemed to regress. They kill members, which a keeper now restarts. With `TESSEL_RESTART=no` both are right.

## The ten that need more

Each ran once on that release, unless it says otherwise.

| Script | On `c57ca8d3` |
| --- | --- |
| `account_fills_records`, `busy_thread_is_refused`, `chain_searches_shared_parts`, `free_group_is_split`, `old_job_is_unknown_line_by_line`, `third_copies_crowd_out_output` | The same fault. |
| `copied_library_is_slow_to_pack` | Worse: the task fails. |
| `loop_searches_graph_at_each_turn` | **A regression in speed.** The script uses internals, so its loop was timed instead: 0.5 ms a turn for 40,000 nodes, and 99 ms today, on busy cores. |
| `old_lost_result_differs` | The same fault. It first seemed right, because 0.3.2 had run with other packages, so every task ran again. |
| `quota_kills_script_on_btrfs`, `gather_of_millions` | Not run. They need btrfs-progs, and 12 GB of memory. |
