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

**A regression.** A notebook has a random seed, and so has plain `python` if the script imports its own modules before Tessel. An unedited
resume there ran all calls with sets again, as `test_same_command_skips_what_was_done` and a model-run tester showed. Nothing tells
`sorted(names)` from a loop whose order matters. So such a script sends no order, and the wrong answer stays listed for it as
`set_loses_order_under_random_seed`.
