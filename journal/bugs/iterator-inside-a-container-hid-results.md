# An iterator inside a container hid results from a library

**Found by** a model-run tester (`iterator_in_nested_tuples_hides_results`).

**How it showed.** `pd.DataFrame(chain.from_iterable([zip(names, results), ...]))` made a column of objects.

**Cause.** The search of an iterator entered a tuple only if that held an iterator itself, and never a list. And an iterator that the
outer one gave was handed on unsearched.

**Fix.** It enters any list or tuple with an iterator below it, and each item of a wrapped iterator is lent in turn.

**Test.** `results-in-iterators-inside-containers` in `tests/libraries/cases/tables.txt`.

**Cost.** One more compiled pass over the lists below a library's iterator.

**Still open.** A list that is itself the argument does not reach the gate, and an iterator in it could only be replaced by changing the
user's list: `iterator_in_a_list_hides_results`. No fix for that was run.

**A new bug.** A model-run tester found that an inner iterator of pending results now reaches a library as another object, so a `Counter` of
iterators miscounts. 0.4.0 was right there. An inner iterator's lists are now synced in place, so it stays the same object.
One over a tuple of pending results, or one that calls tasks, is still wrapped.
