# A set of strings had another order in a task

**Found by** a model-run tester (`set_order_mislabels_results`).

**How it showed.** Results that the script zipped with the set had the wrong labels.

**Cause.** Only sets of numbers travelled with their tables. Others arrived in the order of a set made from their sorted items.

**Fix.** Every set outside a library's object sends its table. Where the items hash otherwise (objects by address, strings in a
notebook), the receiver lays them out in a new table with the same order: each item gets a stretch of it, and the slots that its
search passes are marked as emptied. That takes about 16 n² slots, so it ends at 128 items. One free slot at position 0 was
considered for a linear size, but some search meets it first unless the size is still about n². Larger such sets stay listed as
`large_set_has_another_order`: keeping their calls in the script would make a notebook's plain filter serial.

**Cost.** The order is part of a call's fingerprint. A resume under another hash seed, or with a set of objects that hash by
address, runs those calls again.

**Test.** `tests/values/test_sets.py`, and two cases in `tests/values/cases/objects.txt`. `test_hash_seed_does_not_matter`
asserted the old rule, and now expects exactly the call with a set to run again.

**Since then,** a call that only reads a larger set of objects runs in the script.

Plain `python` has a random seed if the script imports its own modules before Tessel, so an unedited resume there runs calls with sets
again. `test_same_command_skips_what_was_done` showed that, and now uses sets of one item in that way. Leaving the order out of the
fingerprint would have kept those calls, but then the resumed script pairs old results with a new order. Nothing tells `sorted(names)`
from a loop whose order matters.
