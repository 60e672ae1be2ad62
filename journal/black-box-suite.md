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
| 500 programs whose tasks share objects with arguments | 50 | Sharing that went unreported, just after every hand-written alias case had passed |
| 50 random programs, killed and resumed | 3 | Rollback of a directory and of a file inside it |

**Wrong guesses.**

- A resume test counted the lines that tasks appended to a file, and seemed to show done tasks running
  again. It passes since it checks which steps ran: tasks of the killed run can still add lines.
- Some cases asked for more than the contract: a task's changes to the environment, the text of its
  paths, undeclared neighbours and modification times of files, library settings, finalizers, a
  `StopIteration` out of a sync, and a `functools.cache` that the script had filled. They were removed.
