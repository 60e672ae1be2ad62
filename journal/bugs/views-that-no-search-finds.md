# A view that the search missed kept old contents

**Found by** a model-run review of the code.

**How it showed.** A view taken earlier in the calling line, or before `gc.freeze()`, never followed its array. The
search also wiped variables that `exec` had set, and `array.__class__ = Later` failed.

**Cause.** Arrays were listed only from the first write, after one search, which sees neither a frame's stack nor frozen
objects. It cleared each frame's dict of locals. A class was watched only from the next write.

**Fix.** Arrays are listed from NumPy's import, and each subclass from its definition. A search or a write undoes a
freeze. Only a frame's own variables are cleared, and none while a thread is in a trace function.

**Test.** In `tests/script/cases/shortcuts.txt`: `view-is-taken-in-the-calling-line`, `heap-is-frozen`,
`search-keeps-what-exec-has-set`, `array-gets-a-later-class`.

**Cost.** Every script that imports NumPy pays for one search, and a table entry for each array.

**Rejected.** Reading frames' stacks: their depth is not stored while they run.
