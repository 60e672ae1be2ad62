# Updates of an accumulator used a later line's settings

**Found by.** A model-run tester, with `accumulate_ignores_settings_at_call` and
`fails_accumulate_misses_warning_filter`.

**How it showed.** A sum under `decimal.localcontext` was 6.172835 for 6.175, and an overflow under
`simplefilter("error")` printed `inf`.

**Cause.** A replay had the state of the line that ended its batch, and a log held only `np.seterr`.

**Fix.** Only updates of numeric arrays and additions to plain containers wait in batches, and those are replayed with
no fatal filter. Any other log is replayed at once. A log holds the task's own changes to the filters, `decimal` and
xarray. See [the decision](../proving-accumulate.md) for the cost.

**Test.** The cases of those names in `tests/conformance/cases/accumulate.txt`, with `settings-inside-the-task` and
`warnings-become-errors-after-the-calls`.
