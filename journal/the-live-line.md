# The live line

**Problem.** The script, its compiled libraries, its child processes and the master (which forwards
tasks' standard error) all write to the terminal. None of them can be asked to erase a progress line
first.

**Options.**

- *A carriage-return line, or rich's `Live`.* Both are right only if every other write goes through
  them. `Live` replaces `sys.stdout` to get that, which misses descriptor 1 and would sit on top of
  the code that keeps output in program order. Not built.
- *A scrolling region that leaves out the last row.* Chosen. It needs no help from other writers and
  no library. Each drawing is one write that saves and restores the cursor.

The region outlives a killed process. So a one-line shell waits on a pipe from the script, and
resets the terminal when the pipe closes.

**Checked** in a terminal emulator (pyte) with half-written lines, tasks' prints, a child process and
`kill -9`, and in tmux. In tmux, 149 of 150 printed lines were intact after two resizes and a Ctrl-Z.
The other had the tail of the live line behind it: a resize resets the region, and the next drawing
can be half a second away.
