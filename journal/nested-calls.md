# Calls inside a task

## The problem

A task's own calls ran inline, with no notice. Two outer tasks that each fan out into 12 or 48 members kept 2 of 16 slots busy. Whatever
replaces that must keep all that is right inline: an inner call may change any object of its caller's, use its files, depend on state
that it has set, raise into its `try`, recurse, and give a result that is used at once. Tiny inner calls must stay cheap.

## The designs

| Design | For | Against |
| --- | --- | --- |
| (a) The outer task's worker becomes a small script, with futures, traps and retirement | Every mode works, and the outer's own work is done once | The gate needs source and rewrites it, the script's view of files excludes a task's, and retirement has one program order. Each inner call is held to its declaration, so scripts that are right inline would be refused. |
| (b) The outer task is a child job, with its own master and ledger | No shared master | All of (a), and a template for each outer task on each node that it uses. Workers would need the cluster's credentials. |
| (c) The script runs the outer body itself | About a hundred lines, and all five promises for every mode | The outer's work is serial, on the script's machine, which is what nesting should end. A tiny inner call whose result is used costs a round trip. It has the refusals of (a), and cannot know in advance when to apply. |
| (d) The outer task stays the truth. A fork of it looks ahead and offers its later calls, and it takes the result of an equal call | Running inline is always right, so any doubt, fault or limit costs only time | It needs a proof for each call that goes elsewhere, so some never do. The outer's own lines run twice. |

The choice is (d), and its rival is (c). Only (d) can be neither wrong nor much slower for a script that works today.

## Decisions inside (d)

- **The hook is a few instructions at the start of the task's code.** A wrapper would change the function's identity, its signature, tracebacks and the depth of recursion.
  `PyFunction_SetVectorcall` needs Python 3.12.
- **An inner call is a task of its own, with encoded arguments.** The alternative was to run the outer task again on each slot, up to the call. That reproduces
  any state that the outer task has made, but repeats its work on every slot, and nothing would say what the call alone has left.
- **Not a scout's attempt.** Those have places, are dismissed with the script's loop, and come after all calls. Inner rows share only their numbers, fence and records.
- **Offered calls take only idle slots, and the awaited one takes its task's.** With a priority in the ready queue, each lent slot could start another outer task,
  and each of those keeps a process.
- **A function's first call in a worker runs inline,** while the scout starts the others. That times it for nothing, and no call with a file is run twice in a row.
  The price is that this call is not stored.

## What was wrong at first

| Found by | Fault | Now |
| --- | --- | --- |
| Random programs, 6 of 24 seeds | The outer task set `math.tau` and put it back. No table has that, since tasks are only compared at their ends. | The libraries' attributes that the code names are compared at each call, on both sides. Standard modules outside a list count as libraries. |
| Random programs | An inner call's kind shifted the master's numbers, which were translated only under run-ahead. | They are translated whenever they differ. |
| The simulator, 6 of 200 seeds | An inner call was kept short of done for lack of room, until the oldest task needed it. That task was waiting for it. | An awaited call that is held, or not recorded within 10 s, runs inline. 600 seeds pass. |
| Reading | A node's own `TMPDIR` is unwatched, so a call could have missed a file that its task wrote there. | Calls are sealed against every path but installed software. |
| Reading | A result's strings were copies, where inline they are constants or arguments. A pickle shows that. | `worker/nested/originals.py` puts them back. |
| A run's closing line | The hook asked whose a file is, which counted as the task's undeclared read of the script. | The hook pauses the view. |
| Timing | The scout copied the worker's 128 MB table, and was replaced before it had found anything. | It gets a blank one, and has a second to overtake its task. |
| Timing | On full slots each call asked the master whether it had started: 4.1 s against 2.5 s inline. | The master says when one has. |

## Figures

Wall seconds, for three runs each, on four cores of a machine whose load was 70 to 200. So calls sleep, and short runs are noisy. *Inline* is the same
script with no `@task` on the inner function, or else the sum of the sleeps. The time is from the first outer call to its sync.

| Outer tasks × inner calls | Slots | Inline | Nested | Least |
| --- | --- | --- | --- | --- |
| 2 × 48 of 0.25 s | 16 | 12 | 2.0, 2.0, 2.2 | 1.5 |
| 2 × 256 of 1 s | 64 | 256 | 9.3, 9.9, 10.8 | 8 |
| 1 × 16 chains of 5, of 0.6 s | 16 | 48 | 4.6, 4.7, 5.0 | 3 |
| 1 × 16 chains of 5, of 0.1 s | 16 | 8 | 2.1, 2.1, 2.5 | 0.5 |
| 1 × 400 of 30 ms | 16 | 12 | 2.1, 2.2, 2.6 | 0.75 |
| 16 × 20 of 30 ms, so no slot is idle | 4 | 2.6, 2.6, 2.6 | 3.0, 3.0, 3.1 | 2.4 |
| 4 × a chain of 100, of 30 ms | 4 | 3.1, 3.1, 3.1 | 3.2, 3.3, 3.4 | 3 |
| 4 × a chain of 6, of 0.6 s, each stored | 4 | 3.7, 3.7, 3.7 | 4.0, 4.0, 4.1; at the highest load 4.3 to 5.2 | 3.6 |
| 8 × 2,000,000 of `i * 2` | 4 | 0.32, 0.40, 0.42 | 0.53, 0.59, 0.59 | |
| 20,000 × 100 of those | 4 | 0.31, 0.34, 0.36 | 0.41, 0.42, 0.55 | |
| 100,000 × 1 of those | 4 | 1.2, 1.4, 1.5 | 1.4, 1.5, 1.6 | |

## What remains

- **Files.** An inner call with a file mode runs inline, so its paths are not renamed. Its declared inputs could travel as pieces, and its outputs be written into the outer task's view.
- **The outer task's own lines run twice,** and in series. So nesting moves that work off the script's machine, but does not spread one task's.
- **Values pass through the master,** and each call is a unit of its own. That has not been tried beyond 64 slots, and will not feed 51,200 with short calls or large values.
- **The proof of an unchanged process rests on lists,** of names in `values/nested.py` and of modules in `worker/nested/packing.py`. State in NumPy or in one of those modules
  that no table has, and that a function sets, would be missed.
- A slot's time while its task waits still counts as useful in the run's share of ideal speed. `tessel cost` leaves it out.
