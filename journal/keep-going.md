# Going on past a failure

**The problem.** One member of a thousand fails overnight, and the run ends there. In a loop that waits for nothing, the other calls exist, and the run need only wait for them.
A loop that uses each result stops at the failure, so its later calls are never made.

| Option | Why not, or why |
| --- | --- |
| Let run-ahead's scouts drain | They are a guess, with bounds on memory and on unadopted attempts, and they end with the first failed turn's loop. Nothing could say that every member has run. |
| A jailed fork that catches the failure and goes on | The folder is exact by construction. But its calls are attempts: none with a socket, a GPU or several nodes, which is most MPI models. The master would have to give it all the news that the script gets, or one wrong guess makes it serial. It needs Landlock. |
| Two goes: on past the failure, and then a resume that stops at it | Exact even with a `finally` or an open netCDF file. But the script's own lines run twice, and a second go is refused after any pipe, cache or server. |
| **The script itself leaves the turn, and its changes go back** | Later members are ordinary tasks, so kills, lost nodes, the logbook and run-ahead need nothing new, and the core is unchanged. To the undo log it is a script that has run ahead of a failing call. |

None of the others was built. The cost of the choice is that clean-up code outside the loop would see later turns' results, and that a library's open file cannot go back.
Both are known as the failure passes the loop, so that loop then does not go on, and says why. A second go would be the way to serve those scripts.

## Which loop

Leaving the innermost turn is wrong for `x = sync(step(x))`: the next year would start from a stale state, and be listed as one more failure. Three things find such chains.

- Variables: `usercode/carried.py` reads the text. Run-ahead's own verdict on a loop depends on timing, so two runs could differ.
- Objects: if no handler could look, a failed task's object is not given what that task left in it, so later calls fail by data flow.
- Paths: the same would doom every member that shares a run folder. So a failed call's paths are *spoilt* only until the script or a task replaces them.

A wrong guess wastes cores, and may put a wrong file among the saved outputs. It cannot change the folder, the output or a resumed run.

## What a fix runs again

The first version ran the member after each failure again, where all share one folder. A normal turn reads that folder, which puts it on disk. The failed turn left it pending, so the next call
had another fingerprint. The failed call's paths are now published as its turn is left.

An edit of the task's code runs all of its calls again. Taking the others' results for another text would need proof that they never reached the edited line, and a guess may not decide an answer.

## Checked

With the flag forced on, 126 of 127 existing tests of failures and random programs gave the same result. The other has a task that never ends, for which the run now waits, as it should.
