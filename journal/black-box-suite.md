# The black-box suite

**Problem.** Tessel promises the line-by-line result or a clear error. Tests written by someone who
knows the mechanisms tend to cover what the mechanisms cover. So the suite was written from the
contract alone, mostly before any script could run, and compares each run with an oracle.

**Choices.**

- Cases are plain text tables, not Python strings: a case looks like the script that it is. A comment
  marks the lines that an error may name. A case with no such comment may never be refused.
- The oracle and Tessel run at the same path, one after the other, so no output needs normalising.
- Parallelism is shown by two tasks that wait for each other's marker file, never by a clock.
- Most cases share one standing cluster, and one in twelve runs under plain `python`.

**What found what.**

| Source | Failures | Kinds |
| --- | --- | --- |
| The first 473 cases, on their first run | 42 | `Accumulate` refused, results that alias arguments, two segfaults on array subclasses |
| 288 random programs | 12 | A named view missed a write to its array; permissions inside directories; a race at a job's end |
| 500 programs whose tasks share objects with arguments | 50 | Sharing that went unreported, just after every fixed alias case had passed |
| 16 project-sized scripts | 12 | Log files, library options, caches, paths as text, `ctypes`, package data, a trapped dtype |
| 50 random programs, killed and resumed | 3 | Rollback of a directory and of a file inside it |

**Wrong guesses.**

- A resume test counted the lines that tasks appended to a file, and seemed to show done tasks running
  again. It passes since it checks which steps ran: tasks of the killed run can still add lines.
- Some early cases were removed as asking for more than the API promises. That was wrong for most: a
  silent difference is a fault unless it cannot be detected. The table below has what became of each.
- Over 700 small cases passed, so whole scripts were expected to. Of the first eight, written in the
  styles of real projects (`tests/libraries/cases/projects.txt`), seven differed or were refused. Of
  the next eight, five failed, one of them by corrupting a dtype. Small cases test what their author
  has thought of as a feature, and nobody had thought of a log file, `pd.set_option` or
  `path.split(".")` as one.

**The removed cases.**

| Case | Now |
| --- | --- |
| A cache that the script filled | Its entries travel. See `shipping-code.md`. |
| Library settings | Those of the common libraries travel. |
| The text of a task's paths | It is the script's where the user's code uses it as text. See `files-private-paths.md`. |
| Modification times | An input has its own, if the task's code asks. Outputs get the time of publishing. |
| Finalizers | They no longer run for a worker's copies, where one had deleted the script's file. |
| `StopIteration` out of a sync | It passed as it was, and is back. |
| A task changes the environment | An error if the user's code then reads the variable. Refusing every change would stop each task that sets one for its own child. Reads by children and compiled code cannot be seen. |
| Undeclared neighbours of a file | Still unseen, like any file that a task opens undeclared. |

**Cost.** On a busy 32-core machine a trivial case took 2.1 s of CPU in the script and its master,
and 0.8 s with one OpenBLAS thread: the other threads only spin. The tests now shorten that spin. What
is left is starting five interpreters for each case: 0.2 s for the oracle, 0.8 s for the script and its
master, and 0.3 s on each node. The whole suite took 31 minutes of CPU on two cores of that busy machine.
Putting several cases in one job would cut that, and let one case's state hide another's fault.
