# `max` and `sum` ran ahead in a generator

**Found by.** A model-run tester, with `max_runs_ahead_of_its_key` and `sum_of_returned_views_is_late`.

**How it showed.** The warmest year was 2001 for 2002, and a sum was 6 for 3.

**Cause.** These took all of a generator's items first, so that its calls could start together. A key then saw the last
state, and so did results that were views of a refilled buffer.

**Fix.** They take one item at a time if the key may use more than its item, and the generator may change anything. Such
calls run one after another. A result that turns out to hold an object which changed meanwhile raises `Unfit`. Waiting
for every call that is lent an object would have made most sums serial.

**Test.** The case of that name in `tests/conformance/cases/gate.txt`, with `key-reads-what-the-generator-sets`.
