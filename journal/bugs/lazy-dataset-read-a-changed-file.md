# A lazy dataset that a task had read gave a changed file's values

**Found by** a model-run tester (`task_reads_lazy_dataset_then_file_changes`).

**How it showed.** A restart loop saw a change of 0.0, and stopped after one leg.

**Cause.** Line by line, xarray keeps what the task has read. Here only the worker's copy did.

**Fix.** The script notes the file's inode, size and time as a call gets it. A later read or call after those have changed is
`Unfit`. Loading in the script instead would have made all such reading serial. The worker's comparison no longer loads a lazy
variable.

**Cost.** One `stat` for each such call and later read. A script that changes the file but never meets what a task had loaded is
caught too.

**Test.** The case of that name in `tests/libraries/cases/traces.txt`.
