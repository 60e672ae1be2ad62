# A sync blanked an attribute of the script's object

**Found by** a model-run test of users' reports.

**How it showed.** Callbacks that `__getstate__` leaves empty were gone after a task wrote the object.

**Cause.** The sync applied the pickled state whole.

**Fix.** A list of callbacks that goes out blank and comes back as the same blank keeps its value, if the class has no
`__setstate__`. So does any blanked or omitted attribute that none of the user's functions may reset
(`history-that-is-not-pickled-is-kept` in `tests/script/cases/side_effects.txt`).

**Test.** `tests/ambient/cases/differences.txt`

**Cost.** One more call of `__getstate__` at such a sync.

**Rejected.** Keeping every such attribute. A model-run review showed that a cache which the task had reset came back
stale (`task-resets-a-cache-that-is-not-pickled` in `tests/script/cases/shortcuts.txt`).
