# Checkpoints

## The problem

A wave of 20-minute tasks on 800 nodes meets about seven deaths. Each threw away the model's own restart files, since a task's files
are private until it ends. So the wave took up to twice as long, however little was left. The only way out was `tessel.untracked`, which
needs a shared file system and gives up every promise.

## Who decides that a checkpoint fits

| Option | Verdict |
| --- | --- |
| The master, by dropping it whenever its call is taken back, its inputs are made again, or its attempt is declined | Each of take-backs, lineage, twins, scouts, orphans and resumes would need a rule, and one that is missed gives a wrong answer. |
| A key of the fingerprint and the checksums of all that the call is given | Sound, but a call is given earlier tasks' undeclared writes only until those retire. A long task would nearly always be given other things the second time. |
| **The worker that is given it** | Chosen. It compares code, arguments, the inputs' checksums, any start state and old files, and then each undeclared path that was read, by content. The master's fingerprint is only a guess. |

So a scout's attempt, a twin and a later run all use checkpoints with no rule of their own.

## How an attempt goes on

| Option | Verdict |
| --- | --- |
| Make the changes again through the view, as if the task did | Not built. It is simple, but the view would note other things than the task did. A file that Fortran has opened over an old one would count as emptied, and the check on what it left uncovered would be lost. |
| Store the `Uses` of the first attempt, and add them to the second's | Not built. Making those clears the declared paths away, and has effects on the worker. |
| **Put the tree's changes back with the view paused, and merge the view's table** | Chosen. Tasks on several nodes already merge tables. The result looks like one long attempt, so no later step knows of checkpoints. |

Three details took thought. Files that were written get new times in their old order, since models pick the newest restart file. What `tempfile` named is left out,
since nothing would ever remove it. A large file is hashed even if its status is unchanged, since a write to a mapping may leave no sign.

## What is printed

The rule for users is the same result from either start. A task that keeps to it in its output prints everything again, so adding the earlier text would double it.
But most models print a heading and a line a year, and without the earlier text those years would be missing. So nothing is added if the new text begins with all of the old.
Otherwise the old comes first, and the new loses the opening lines that repeat, but for those that each step begins with. Steps whose lines are all equal cannot be told apart
from a task that prints everything again. Noting when the task first looks at a restored file would not settle that either: a heading may come after the look.
What settles most such cases is whether the new attempt has changed a file by its first `checkpoint()`. One that goes through its done steps again has not, unless it rewrites a file at each start.

## Hidden state

A lost attempt may be the only one to use a cache, a compiled model or a global generator, as when it draws initial conditions. Its files then rest on state that nothing checked.
Refusing checkpoints after any such use would have cost them to every task with a cached loader. So the index names the holders, with what earlier calls had left in them on that worker,
and the next attempt starts from that and reports them as used. A draw from the script's stream gets no checkpoint, since the call has to run in the script.

## Storing it

It is a unit with no tasks, so copies, repair, the ledger's rule on departures, caretakers and the account of room came free. Its index has the files' extents as *bases*,
as a recipe does, so a model that keeps a history a year sends each once.

The call waits until the ledger has it. Returning at once would save that wait, but a user could not know what is safe, and checkpoints could pile up behind a slow link.
The worker watches a file for the answer, since lanes read its channel too. It goes on after 30 s, or at once if the master is lost.

A call whose input was made in its own unit, and never stored, has no checksum to be compared by. It gets no checkpoint. If it is long, its function is fused no more.

## Numbers

The target was 1.3 task lengths for a death at 80% of one wave. `python -m bench.failures` has the cases, and each checks its bits.

| Case | Task lengths |
| --- | --- |
| `late`: 32 slots, no checkpoints. The tasks run the model briefly and sleep, on four cores of a busy machine. | 1.82 |
| `late-saved`: the same with 30 checkpoints a task, twice | 1.10, 1.15 |
| `saved`: no death, twice. So nearly all of the above is 32 checkpoints and model starts a second on four cores. | 1.12, 1.19 |
| `late-narrow --burn`: four nodes of one core that compute, on an idle machine, three times | About 1.2 |

The last is rough. It took 33.4 to 33.5 s with a death at 24 s, but a short trial had set the model's steps, and by CPU time a task was 27 to 29 s and not 30. On 32 cores
that trial was so far off that the wave ended before the death, so those runs say nothing. The benchmark now times a plain run of all members first. That form has run only on a machine
with a load of 100 to 200, where the plain run itself took 38 to 68 s, and the ratios were 0.87, 1.05 and 1.71. On a quiet one it gave 1.05 to 1.11 on 32 cores, and 1.45 to 1.74 for `late-narrow` beside other benchmarks: see [the runs](measurements.md#release-050-measured-once).

One checkpoint took, on the busy machine: 0.06 to 0.08 s for a few small files; 0.8 s for 10,000; 2.4 s for 1 GiB, with 2 MB more memory; and 0.12 s when that file had not changed.
A task that asked 20,000 times in 81 s spent 15 s on it: the first burst, a tenth of its time, and 0.2 ms for each request that was skipped.

## What failed

A task on two machines always started afresh. The agent that starts its ranks lies in `/dev/shm`, which counts as installed software, so its "build" had changed.

## What is left

- A large file that changes in part is sent whole. Recipes could send only its blocks.
- The first attempt's uses of caches, libraries and global generators are not carried on. Nor were its reads of environment variables, at first,
  and a model-run test got a wrong answer from each kind but libraries, which it did not reach. The index now has the variables' names.
- The simulator drew a case that has nothing to do with checkpoints. A caretaker put the last copy of a value on a node that had died silently and come back, and the woken master,
  which still took the old process for alive, made the value again. The checker now allows a remake whenever all copies are on such nodes.
