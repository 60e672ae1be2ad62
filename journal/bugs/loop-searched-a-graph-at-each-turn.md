# A loop searched a large graph at each turn

**Found by** a model-run tester, in the fix of [results deep in a graph](result-deep-in-a-graph-stayed-a-future.md).

**How it showed.** 2,000 turns of `G.neighbors(n)` on 40,000 nodes went from 5 s to over 100 s, if each turn also stored a
result in a new dict, or passed a new `ReadWrite` array.

**Cause.** Any such store, and any newly trapped object, made the gate forget what it had searched.

**Fix.** A list or dict whose one reference is a variable of the running code is in no library's object. A trap can hide only
in an array of objects, so it counts only once a search has met one.

**Rejected.** Remembering each container that a search has met misses one that the library makes afterwards, as `add_edge`
does. Taking the search out again would bring back a wrong answer.

**Test.** `tests/rewriting/test_searches.py`, and `results-deep-in-a-graph-by-way-of-a-variable` in
`tests/libraries/cases/tables.txt`.

**Left.** A new container that is already inside another, as in `table[n]["flow"] = f(n)`: `loop_searches_graph_at_each_turn`.
If a library puts its very first array of objects deep in an object that has been searched, a trap in it is not seen until the
next store.
