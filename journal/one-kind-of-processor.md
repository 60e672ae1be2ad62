# A job runs on one kind of processor

NumPy and OpenBLAS choose their routines by the processor, so the last bit of `np.exp` depends on it. A node of another kind got tasks
with only a warning. On a mixed pool a job's answer therefore depended on placement.

| Option | Why not, or why |
| --- | --- |
| Refuse every node that differs from the script's machine | A login node often differs from all of its compute nodes, and no job could run. |
| Warn only | Two runs of one script differ, and a result that is made again may not match the first. |
| Mask features, as with `NPY_DISABLE_CPU_FEATURES` | Each library has a switch of its own, or none. |
| **One kind for each job, noted in its ledger** | Chosen. It is the script's, unless another has over twice as many cores. |

The choice is made from the heads' list of members, not from the nodes that connect first, so it does not depend on timing. The note goes
into the ledger no later than the first unit. A job with no done unit chooses anew. So does a run that cannot reach any node of the
kind that it chose.

A job on a mixed pool loses the other kinds' cores: up to two thirds, with two kinds. Tasks pay nothing, since a node is looked at
only as it joins. The tests use real node processes that claim one more feature; no second kind of hardware was tried.

What is left is the stated limit: a job on another kind than the script's gives what that kind gives, and says so. A job that an
earlier release began has no note, so its first resume chooses.
