# Cancelling an interrupted cell's calls

**The problem.** An interrupt left a cell's calls running, so the next cell's waited behind them.

The master's part is small: it fails each unfinished call as it becomes ready (`core/cancelling.py`). The difficulty is that the cell has run on past those calls, trusting that they would finish.
A first attempt did only the master's part, and was withdrawn, since it lost data. Five ways to do so are known now.

| What was lost | What keeps it |
| --- | --- |
| After `convert("raw", "out"); os.remove("raw")`, both files | Cells set marks in the undo log, and go back to the first cancelled call. |
| An object whose first unfinished writer got it straight from the script | A trap changes only an object's type, so its memory still has the old contents. The futures in it get their versions back. |
| A file's version from before that call, which a later call had replaced | In a notebook, each is kept until all earlier calls are done. To make it again could take as long as the cell had run. |
| Done calls' updates of an `Accumulate`, in one batch with a cancelled call's | Tessel's own tasks are not cancelled. A failed replay keeps its inputs, and is submitted again with the logs that were made. |
| The old state in `states[m] = step(states[m])`, or `states = [step(s) for s in states]` | Each call notes what its statement, and those of its callers, are about to replace (`script/salvage/stores.py`). |

Where one of those cannot be had, which is known before anything is cancelled, the calls run on as before. That is for overlapping writes, and for keys that only a call can compute.

## Options

| Option | Why not, or why |
| --- | --- |
| Park the calls, and run them if their results are wanted | It loses nothing. But tasks retire in program order, so no later cell's would, and a shutdown would wait for them all. |
| Cancel only if no line has changed a file since | It leaves out every loop that writes a namelist. |
| Keep all that done calls have made, and undo only the cell's own lines | After `consume("x"); produce("x")`, a cancelled `consume` and a done `produce` leave no trace of the old `x`. |
| Keep every version of every written object until all earlier calls are done | Exact, but chains would store each step, and lose their fusing. |
| **Go back to the first cancelled call, and save the later files** | The same serves a failed cell, whose later updates used to stand. Objects go back where that costs nothing. |

A report for each cancelled call would have the script raise thousands of errors, and the logbook list them. So only the first has one, and the others fail as if they had read from it.

## What checks found

Random programs of operations on paths ran as cells, with a failure or an interrupt at a random line, and then went on in the next cell. With the faults below mended, all 60 matched the oracle's files at both points.

- IPython looks for source files as it formats a traceback. That waited for the cell's tasks, so a third of the interrupts hung before anything was cancelled.
- A path whose last writer never ran fell back to an earlier version, but under its first writer's ticket. So a later call's file passed for one from before the cut.
- In about one cell of thirty, a later line's file stayed. IPython's history thread wrote between a call's mark and its submission, found no call to go back to, and cleared the mark. A script's own thread could do the same.
- That fell back one version at a time. With 400 members of 40 steps on 16 slots, an interrupt took 33 to 39 s. It now takes 1.2 to 2.0 s, on 128 slots too, and once with a node killed just before.

## What remains

Python's own variables do not go back: `del data` after a cancelled call has dropped it. An object whose version at the call was freed keeps later calls' writes, with a notice.
