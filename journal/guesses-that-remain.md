# Guesses that remain, and what a miss costs

Each module that reads a task's text was given a script that misleads it; see `tests/script/cases/misses.txt` and `overwrites.txt`.

| Module | The miss was | Now |
| --- | --- | --- |
| `declared/reads`, for `Write` | Silent: compiled code, a wrapper or a late look saw the blank | Deleted. `overwrites` gives a blank only with a proof that it is not read. |
| `gating/looks` | Silent: a handler filled a list through a helper, a callback or an attribute | Calls wait if a handler can reach anything changeable that has no hook. |
| `values/reach` | Silent: `f_globals.get(name, default)`, `__globals__`, `builtins.eval` | Each way to a namespace reaches all of it. |
| `worker/appends` | Silent: `items.append.__self__` | Only a method that is called at once counts. |
| `returned_arguments` | Silent if `+=` gave an equal new array, and otherwise refused | The worker tells of such a result, and it is refused. |
| `declared/fields`, `passed_on` | Refused, or an undeclared file | The same. |
| `returned_paths`, `applying` | A wait | The same. |
| `master/variables` | Silent | Still silent; see below. |

## `Write`

| Option | Why it lost |
| --- | --- |
| Protecting the blank's pages, to see whether the first access reads | `readinto` would fail, and a read after a write to the page is not seen. |
| A signalling NaN, and the processor's flag | NumPy clears the flag, and integers have none. |
| Running the call again with other contents | It doubles the work, and misses `if out == 3`. |
| Always `ReadWrite` | Members that share one buffer would be serial. |

The proof's cost: a task that fills its array by a recurrence, or by code that the proof cannot read, waits for the old value, and is sent it.
A notice says so. At first every method did, which made right 0.3.2 scripts serial. A method is now looked up in the class of the call's own argument.

## A program that reads an ignored variable

Take two jobs that are resumed in a new allocation, so that `JOB_NAME` differs. In one, the task's shell script prints `$JOB_NAME`. In the other it does not use it.
The first must run again. The second must not, since done tasks are skipped. A shell copies its whole environment as it starts, and looks names up in
that copy, so the two make the same library and system calls, and differ only in bytes that may come from anywhere. Running again to compare, or
refusing, would hit every task of every resumed batch job. Waiting changes nothing. The list of such variables is in `docs/jobs.md`.

A model-run review found that this is no proof, for these reasons. `limits/ignored-variables.md` has what followed.

- It covers only shells and interpreters. A compiled program calls `getenv`, which the library that it loads could note.
- A job's name and size, such as `JOB_NAME`, `NSLOTS` and `NCPUS`, stay the same when a batch script is submitted again. Counting them
  for calls that ran a program would cost only the resumes in which they differ.
- Nothing is said. For the rest, a resume that skips a program's call could name the ignored variables that differ.
