# A `Write` array was lost after a caught error

- **Found by:** a model-run test of values
- **Showed as:** A task raised before it filled its row, and each later use of the table raised that
  error again.
- **Cause:** The task had a blank, and the old version was dropped.
- **Fix:** The worker stores the blank as the task left it, and the script fills the unwritten items
  from its own memory. If an earlier write to that memory was still pending, the error stands.
- **Test:** `write-array-keeps-old-items-after-a-caught-error` in `tests/script/cases/side_effects.txt`
- **Cost:** A failed task's blank is stored.
- **Tried:** Making `Write` act as `ReadWrite` under a `try`. A model-run review showed that the
  contents of an `np.empty` array were then in the fingerprint, so a resume ran done tasks again. That
  was worse, and is undone.

## Since 0.3.0

Items that the task had read still came back with their old values, since arithmetic hands a blank's NaN on. So
`Write` now does act as `ReadWrite` in a call that a `try` makes wait, which costs no parallelism. The two objections
to that are met apart. The script's `np.empty` and `np.empty_like` give zeros, so their contents are the same in every
run. And a job that an earlier release began keeps its old modes: a new job's ledger has the note `edition`, and
`hooks.is_older_job` asks for it.

**Tests.** `write-array-wrong-after-caught-error` and `failed-write-lies-over-a-pending-one` in
`tests/script/cases/written.txt`; `tests/resume/test_editions.py`;
`test_what_an_empty_array_happens_to_hold_is_no_part_of_a_call`.

**Cost.** Such a call sends the old contents. An uninitialised array that a library makes can still cause a rerun.

**Rejected.** A signalling NaN in the blank shows which items were used, but warns in correct scripts, and cannot give
the right values.

## Since 0.3.1

A notebook goes on after any failure. So there, `Write` acts as `ReadWrite` if the code reads the array before it has set
every item. Such calls on one array run in order. The test is `write-array-after-a-failed-cell`.
