# A task went on after its update had failed

**Found by** a model-run tester.

**How it showed.** `totals[name] += 1` raised only at its replay, so the task's later marker file appeared.

**Cause.** The task has a recorder, which cannot know the accumulator's keys.

**Fix.** If the task can call anything after an update, the replay's error has an `Unfit` as its cause. A run that ends with
it starts again with that line in the script. One that cannot says that the task went on.

**Test.** `task-goes-on-after-failed-update` in `tests/conformance/cases/accumulate.txt`.

**Cost.** Such a run repeats the line's earlier calls one at a time before it fails. An error that a sync catches is not
taken back.
