# A task's first outside effect waits for a permit

**The problem.** A run that meets a call which cannot run apart starts again by itself, unless a task has done what no undo reaches. The master asked each node about that
as the run was left. A lost node cannot answer, so it counted as having had an effect. On a large cluster some node has always been lost, and so has each idle allocation of `--slurm`.

| Option | Verdict |
| --- | --- |
| Trust the outcomes that the node had sent | The effect may be in an attempt that never ended. |
| Tell the master as the effect is made | The node may die between the two. |
| Wait for the master at each effect | A round trip for each connection. |
| **Wait once, for a permit** | Chosen. A node that never asked has had no effect. |

A task removes one file and waits on another, which needs no descriptor and no room on the disk. The node looks every 50 ms, so a run's first effect waits about that long.
The master then gives all nodes their permits, since further effects tell it nothing. The wait does not count against a `timeout`.

The prototype kept the old round of questions beside this, and killed a task whose node had lost its master. Neither is needed.

- The master now knows the answer by itself, and after giving it gives no first permit. That removed the question to the nodes, their `confined` file, and the count of earlier templates.
- Killing from inside hit only the process with the effect, perhaps one program of a task, and lost an orphan's work. A run's sessions on a node now share one permit, so an orphan waits until its master is back.

**Cost.** While a script is paused, a task that would be its run's first to have an effect does not go on.

**Left.** A template that dies under running tasks counts as an effect, since their programs may outlive the folder that holds them back. MPI ranks count as one from their start.

**Tests.** `tests/runtime/test_outings.py`.
