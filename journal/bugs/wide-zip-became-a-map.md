# A zip of 40 lists reached a library as a map

**Found by** a model-run tester, in the fix of [results deep in a graph](result-deep-in-a-graph-stayed-a-future.md).

**How it showed.** `repr` of it said `map`.

**Cause.** An iterator that is not searched to its end is wrapped, and the search ended after 32 parts.

**Fix.** It ends after 32 levels, however wide. A tuple with no iterator is searched like a list.

**Test.** `results-in-the-last-of-many-iterators` in `tests/libraries/cases/tables.txt`.

**Cost.** None. An iterator that is nested more deeply is still wrapped.
