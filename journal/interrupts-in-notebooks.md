# Interrupts in notebooks

**Problem.** In a script, Ctrl-C ends the run, so it may land anywhere. In a notebook the job goes
on. A test with a real kernel showed that after an interrupt, cells hung until the interrupted cell's
tasks had finished. It also showed that a failure that no sync saw was silent. Reading the code gave
a worse one: an interrupt between queueing a call and advancing the ticket would number every later
version wrongly.

**Options.**

- *Block the signal around each call.* Two system calls on the hot path. Not built.
- *A handler that looks at the stack, and repeats the signal a moment later if Tessel's code is on
  top.* It costs nothing until an interrupt comes. The guess was that a repeat would soon find a loop
  of calls in the user's code. It did not: the repeating thread needs the interpreter lock, which the
  loop mostly gives up inside Tessel's system calls. Repeats ran into their 2-second limit, and in one
  of three runs of a test with 12 interrupts the job then lost its master.
- *The same, and the next call of a task raises the interrupt before it does anything.* Chosen. The
  time limit stays for long encodings, but never applies inside a send. That test then passed 12 runs
  of 12, in about 4 s each, where the failing runs had taken 10 to 33 s.

An interrupt also waits if the frame has no line number, as at some loops' jumps in Python 3.11.
IPython failed to format such a traceback.
