# Which open bugs are regressions

Nothing that is right on `c57ca8d3` should be wrong or stopped. So each of the 115 open bugs' scripts that are new or changed since then ran on that release, once.
Ten could not be judged: eight need minutes, networkx, SymPy or btrfs, and two need a still older release. Two use `checkpoint()`, which is new. Fifteen were right there.

| Script | Kind | Outcome |
| --- | --- | --- |
| `inner_iterator_loses_its_identity` | Wrong answer | [Mended](bugs/iterator-inside-a-container-hid-results.md), for iterators over lists. |
| `ending_thread_stops_second_go` | Refusal | [Mended](bugs/refused-script-waited-for-its-helper.md), for threads that end within 5 s. |
| `resume_blames_a_stranger_for_a_link` | Refusal | [Mended](bugs/returning-link-was-a-new-file.md). |
| `restart_undoes_finished_cells` | Loss, with a notice and a copy | **Open.** The old way lost updates silently; see [the patch that was tried](resume-bugs-that-stay.md). |
| `handler_wants_a_spent_value` | Refusal | **Open.** The old way discarded all done steps; see the same page. |
| `unsorted_result_starts_run_again`, `zarr_append_beside_lazy_dataset_is_serial` | A script is serial, and a notebook's cell fails | **Open.** Not attempted. |
| `cached_timing_runs_calls_twice`, `column_named_as_a_global_is_serial`, `existence_tests_run_a_call_twice`, `name_registered_by_each_call_is_serial`, `optional_import_that_registers_is_serial`, `returned_set_is_slow_to_search`, `same_log_format_is_serial`, `static_program_reads_slowly` | Slower, with the right answer | **Open.** Not attempted. The changelog has most among its costs. |

Two scripts from outside the repository had seemed to regress. They kill members, which a keeper now restarts. With `TESSEL_RESTART=no` both are right.
