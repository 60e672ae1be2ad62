# The inputs of caught failures filled the disks

**Found by** a model-run test of the core.

**How it showed.** A script caught each member's error and went on. The members' inputs stayed, and stopped the job once they
filled the stores.

**Cause.** A failed task keeps its inputs for the next run's try.

**Fix.** When the nodes are short of room, a failure that the script has seen lets go of them, and so do the tasks that it kept
from running.

**Why not at once.** They are not dead. A script that ends with "3 members failed" has those tried again by its next run. Without
their inputs it would run done tasks again, perhaps a whole chain, and stop if one is random.

**Cost.** That is what such a run now does if the disks had run low.

**Test.** `test_inputs_of_caught_failures_give_way`, in `tests/runtime/test_bounds.py`.
