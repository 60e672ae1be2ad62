# A set of over 128 objects changed its order

**Found by** the author of the fix for smaller sets.

**How it showed.** A task returned a set and a list in its order, and the script saw them differ.

**Cause.** The table that keeps an order took 16 n² slots, so a cap decided the answer.

**Fix.** Once its hash is used up, each search follows one cycle through the table. So a table with one free slot needs only
about 20 to 60 slots an item. A set with up to four displaced items, as a NaN among strings, keeps its own table, with
emptied slots on their way. Refusing was considered, but would stop a notebook whose task returns such a set.

**Test.** `returned-set-of-objects-keeps-its-order`, and two tests in `tests/values/test_sets.py`.

**Cost.** Until such a copy is resized, a search takes linear time: 20 to 80 µs for 1,000 objects, 0.4 ms for 10,000, and 15
ms for 100,000 (once 380 ms, after 49 s to lay it out). `set(copy)` is quick again.

**A first mistake.** Only two places were tried for the free slot, so an unlucky table of 3,000 objects grew to four million
slots, and one test run in ten took minutes. It is now chosen among those that no search passes early. The times above are
from before that.
