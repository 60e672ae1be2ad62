# Reading dates or a colormap was refused

**Found by** a model-run test of values in memory.

**How it showed.** `TaskMisuse` for `dates.month`, a cftime date's `dayofyr`, a colormap or a norm.

**Cause.** Each fills private fields at first use.

**Fix.** Dates are compared by value, and Matplotlib's two fields count as caches.

**Test.** In `tests/script/cases/shortcuts.txt`: `dates-and-colours-are-only-read`, `dates-are-renamed`. Also
`tests/libraries/cases/filled_in_place.txt`.

**Cost.** None.
