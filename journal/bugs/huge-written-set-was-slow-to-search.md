# A huge set of objects that a task wrote was slow to search

**Found by** a model-run tester, in the fix of [large sets' order](large-set-had-another-order.md).

**How it showed.** A task removed a third of 30,000 objects, and the script made 60,000 lookups. That took 12 s before, and
over 100 s now.

**Cause.** A table that keeps any order is searched in linear time: for 20,000 objects, 3 ms for a hit and 12 ms for a miss,
on a busy machine.

**Fix.** A call that writes a set of over 4,096 such objects runs in the script, as one that reads over 128 did. The set then
keeps its own table. The number decides only where the call runs.

**Test.** `test_a_huge_set_of_objects_that_a_task_writes_stays_quick_to_search`.

**Cost.** Those calls are serial.

**Left.** A set that a task returns: `returned_set_is_slow_to_search`.
