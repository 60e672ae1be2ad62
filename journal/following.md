# Following a task's file, and fetching one early

**The problem.** A task's log is in its worker's private tree, and its printed text in the worker's memory, until it ends.
A finished file waits on the nodes for earlier tasks.

**Following.** Streaming every log to the script would cost all runs for what few want. Routing through the master needs a map
from paths to units, which it lacks, and which could not cover undeclared logs. So `tessel follow` polls every node five times a
second, and a node looks in the job's workers' trees. That is wasteful on hundreds of nodes, but only while someone watches.

- The node keeps each file open, so the last lines survive the task's end.
- A large output is stored by adding an index to it in place, which a follower would print. Cutting it off on the node
  broke the rule that nodes know no value's format, and a hard link would change what the task sees. A mark in the worker's folder
  makes it copy instead.
- Text from `sys.stdout` is also written to a file in memory, at one system call for each write. Having the watchdog dump it on request
  would be free, but shows nothing while compiled code holds the interpreter's lock, which is when people look.

**Fetching.** Only the script knows which version a path holds. The command asks the master, which asks the script, and then reads
from the nodes itself, so the run's own disk and link carry nothing. The script answers from a copy of its table, without the lock
that a sync may hold for hours.

The default target is `NAME.fetched`. The plain name is usually the pending path itself, and writing there would disturb the job.
