# Whole machines, several nodes and GPUs

A trial with Slurm and an MPI model showed three gaps. Two `cores=4` tasks ran at once on four slots, since a lone machine is two nodes.
A heterogeneous job's second component got no node. And no model could span machines.

## Taking several nodes

A task as wide as a machine and a task on N nodes have one need, so they share one mechanism, the *team*.

| Option | Verdict |
| --- | --- |
| One large node and one for storage on a lone machine | Does nothing for `--nodes 4`, and losing that node stops all work. |
| The heads grant teams | Heads do nothing per task, and a grant must never decide whether a task runs. |
| Reserve all nodes at once | Two jobs can each hold half. That needs timeouts. |
| **Reserve in the order of names** | No cycle is possible. A node's queue already lets nothing pass a wide booking. |

It costs a round trip for each node. The job's own tasks drain from all the nodes at once, and other jobs' from one after another.
A team takes whole nodes, so `cores=3` on two nodes of two leaves a core idle.

The ready queue used to stop at a task that no node could take. One GPU would then have idled all other machines. Such tasks
now wait in a heap for each size, with their priorities.

## A call that fits nowhere

0.3.2 ran it on a whole node, with a notice. A `TaskCrashed` was the first idea, but a script's `except Exception` would then
give an answer that depends on the cluster. So the job stops, resumably. The cost is that `cores=64` no longer runs on a laptop
without `TESSEL_SLOTS=64` or `--sequential`.

## GPUs

A runtime reads its variable once, and PyTorch and JAX keep what they have allocated. So a worker has one set of devices, and ends with
its unit. Keeping it for the same job's next call would be quicker, and needs a way for another job to evict it.
For the same reason no kept worker can run such calls, so [their trials](trials-for-private-state.md#calls-with-gpus) do without one.
A call with no `gpus` still sees all devices: hiding them would send a script that is right on 0.3.2 to the CPU in silence.

### Calls in the script's process

Under `--sequential`, a `gpus=0` call that started the runtime left all later calls on the CPU, in silence. So it did under `--check`,
and for calls that a stop has sent to the script.

| Option | Verdict |
| --- | --- |
| A process for each call | Debuggers need one process, and calls are sent to the script for the state that it has. |
| Refuse only two different `gpus` | A plain call, or the script, would still see the first call's devices. Nothing shows whether they ask. |
| Watch `getenv` | Misses a runtime that started before `import tessel`, and PyTorch's own reading in Python. It would also refuse only after a long call. |
| Refuse any call whose devices are not the script's | Refuses tasks that only start programs, which are right. |
| **Refuse those only if loaded code holds the variable's name** | Needs no list of libraries. With the import at the top, it stops before the call. |

The cost is that a `gpus=1` PyTorch ensemble needs `CUDA_VISIBLE_DEVICES=0` to run line by line on a machine with several GPUs.

### Not run on a real GPU

A machine with an H200 was asked for four times, and none could be started. All tests use stand-ins. So it is only assumed that a real
runtime holds its variable's name as plain text. One that does not would escape the refusal.

## Ranks on other machines

| Option | Verdict |
| --- | --- |
| `srun` or `ssh` | Each works on one kind of cluster. The ranks would lie outside the view, and no node could end them. |
| Only a private working directory | A namelist's absolute path would reach the user's own files, from an attempt that may not count. |
| Copy the view's table at launch, and merge at the end | A rank would still see a file that another machine's had removed, and would bait a file that one had emptied. |
| **Also send each altering flag, while its process waits** | Whoever is told of a change finds it. It costs a round trip for each new undeclared file, and none inside a declared folder. |

What went wrong on the way:

- Open MPI's daemon detaches, so its crash left `mpirun` waiting for ever. It is now kept attached. It had crashed because it looks
  for the agent even though it never runs it.
- A host file with one line a rank put both ranks on the first host: Open MPI takes a lone line for all of a machine's cores. `-host a:1,b:1` is exact.
- Open MPI's session folder is shared with every other run of the user's, and comes and goes. As an undeclared path it stopped 2 jobs of 10 under
  load. `tessel.mpirun` now puts it in the worker's own folder.
- The script's `os.listdir` found the private folder in 1 run of 5 under load. It now has a name that listings leave out, and goes before the call counts as run.
- One rank outlived its killed node, in 1 run of 10. The search for ranks went down the tree of processes, in which they were just changing parents.
  It now covers the whole session.
- Open MPI 5 put every rank on the first host once it was allowed to oversubscribe. It is now told to map by slot.

inotify does not hear of other machines' writes, so a leader walks its trees. Before that it opens each file, for NFS's sake.
Neither has been tried on a network file system.
