# Cancelling an interrupted cell's calls

**The problem.** An interrupt leaves a cell's calls running, so the next cell's wait behind them.

**Tried:** the master fails each unfinished call as if it had crashed, and the notebook recovers as from any failure. It is about 80 lines, and is kept as
[a patch](attempts/interrupts.patch). The slots are free at once, and a cancelled call's future names the interrupt. **It is not in, since it loses data in two ways.**

1. **An object whose first unfinished writer got it straight from the script is lost.** Recovery walks back through versions, and there is none before that call.
   With crashes this is rare. With an interrupt it is the usual case: every member that has not finished a step. The script must keep what it sent until that call is done.
   For a plain array its own memory still has it.
2. **The cell's later lines have already changed files.** After `convert("raw.dat", "out.nc"); os.remove("raw.dat")`, a cancelled `convert` leaves neither file. Today the call runs on, so nothing is lost.
   A script's run goes back to the failed call's mark in the undo log, but a notebook sets no marks. `test_a_shutdown_does_not_commit_lines_that_ran_ahead` caught this, since Jupyter interrupts before it shuts down.

Cancelling only where no line has changed a file would be safe from the second, but would leave out every loop that writes a namelist.
So the next attempt should set marks in cells, and go back at an interrupt or a failure. That would also mend the listed wrong answer that a failed cell's later changes stand.
