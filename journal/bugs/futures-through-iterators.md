# Futures reached a library through an iterator or an index

**Found by** a model-run test of values in memory.

**How it showed.** Columns of `object` from `yield from` or `zip_longest`, and a `KeyError` from `table[keep]`.

**Cause.** `yield from` had no hook, few iterators were known, and an index was not looked into.

**Fix.** Hooks for both, and all the iterators that the gate lets results into.

**Test.** In `tests/script/cases/shortcuts.txt`: `iterators-give-a-library-values`, `list-of-results-is-an-index`.

**Cost.** A list that is an index is searched.
