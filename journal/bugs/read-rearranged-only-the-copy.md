# A read rearranged only the worker's copy

**Found by** a model-run tester (`spsolve_sorts_only_workers_matrix`, `task_loads_dask_dataset`,
`fill_value_set_by_read_is_lost`).

**How it showed.** Later sums differed in their last bits, and a fill value was 1e20 for 999999.

**Cause.** The comparison of a read argument let these changes pass, and they were then dropped.

**Fix.** A worker tells in which form it left each such object (`values/forms.py`), and the script's object gets that form at its
next use. Refusing, or running the call in the script, would have made ordinary ensembles serial. So would waiting at every use,
in a loop that solves and then takes a residual. So only a task's first such call is waited for, later ones are presumed to do the
same, and a wrong guess is `Unfit`. An object that is still a future is not followed: `unsynced_matrix_stays_unsorted`.

**Cost.** One wait for each task whose object is used again. The script repeats the sort or the load.

**Test.** Five cases in `tests/libraries/cases/traces.txt`, and `test_a_tasks_load_reaches_the_script`, which needs Dask.

**A regression.** A model-run tester showed that an ensemble of two solvers, of which only the second sorts, was then run again
serially (`two_solvers_start_again`, `filled_in_some_calls_starts_again`). Calls that have missed a change now pass if each makes it
too, or if it is a fill value or a variable's chunks (`load_by_variable_starts_again`).
A task that gets the same object again is presumed to leave it alone, and a sync gives what is known (`view_of_matrix_misses_sort`).
What such a call computes first can differ: `call_misses_unforeseen_sort`. The test is
`later-calls-all-sort-a-matrix`.

**Futures.** A worker now also tells which matrices and tables of its inputs it has rearranged. A sync waits for the readers
of such a version, and gives those forms. A later reader that has missed one is `Unfit`, so the sorting line runs in the
script: that is the cost, for a task that returns an unsorted matrix which one task solves with and another then reads. The
tests are `unsynced-matrix-stays-unsorted` and `call-reads-unsynced-matrix-that-another-has-sorted`.

That refusal is only for a future that is the matrix itself. For one inside a model it would make an ensemble serial whose
later task never uses the matrix, so that case stays open.
