# A stopped call's ranks ran on, and kept their GPU

**Found by** a model-run tester (`stopped_calls_ranks_keep_their_gpu.sh`).

**It showed as** ranks that outlived `tessel cancel`, and shared a GPU with the next job.

**Cause.** Each rank has its own process group. The template looked beyond the worker's group only for calls with several
nodes.

**Fix.** It does so for every worker that ends inside a task.

**Cost.** A look through `/proc` for each such end. A daemon that an earlier call left in that worker ends too.

**Test.** `tests/sites/test_nodes.py`.
