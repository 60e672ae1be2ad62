# A matrix that a task returned unsorted made all calls serial

**Found by** a model-run review of the fix of [rearranged futures](read-rearranged-only-the-copy.md).

**How it showed.** One task made `A @ A`, an ensemble solved with it, and another took residuals. The run started again with
every call in the script.

**Cause.** The refusal named the sorting line, but was not marked as one that concerns only a value.

**Fix.** It is so marked, and names the line that made the matrix, if that was the line's first call. The script's own matrix
is followed without a refusal, so its readers stay parallel. For a later call's matrix it names the sorting line.

**Test.** `test_only_the_maker_of_a_matrix_that_calls_sort_is_moved_to_the_script`.

**Cost.** The run still starts again, and one line is serial: `unsorted_result_starts_run_again`.
