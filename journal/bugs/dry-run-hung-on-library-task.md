# A dry run hung at a done task that had used a library

**Found by** a model-run tester (`dry_run_hangs_on_library_task`).

**How it showed.** `--dry-run` of a stopped SciPy job never ended.

**Cause.** The dry master did not answer the request to keep a call's inputs for trials.

**Fix.** It answers every such request that is waited for.

**Cost.** None is known.

**Test.** `tests/sites/cases/dry_run_passes_library_task.sh`.
