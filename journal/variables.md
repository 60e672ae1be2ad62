# Environment variables are followed by what tasks read and set

## The problem

A task's variables were undone after it. Its text then decided whether its calls waited, whether a later read was refused, or whether
nothing happened. `os.environ.setdefault("FIRST", member)` gave each member its own value, a shell script missed the `$CASE` that an
earlier task had set, and what the script's compiled code set reached no task. All ended with status 0.

## The rule

The preloaded library logs `getenv`, `setenv` and their like, and `os.environ` adds its own uses. To start a program or to fork is to
read all variables. A ticket says what its task found, read and set. The script keeps the line-by-line values as calls retire, and a call
that read another value runs again.

| Option | Why not, or why |
| --- | --- |
| Every call that may set a variable waits | An ensemble whose members each set `$CASE` for their own model would be serial. |
| Trials, as for a model's memory | A few trials would vouch for all calls, though here the reads can be seen. |
| Run each stale call again as it retires | `post(run(case))` would have one `post` running at a time. |
| **Run all stale calls that have reported again at once, each with the values foreseen for it** | Chosen. A line whose foreseen values were wrong twice runs in order. |
| Put tasks' values into the script's environment at each sync | Whether all calls have finished at a sync depends on timing, and the environment is in fingerprints, so a resume would redo work. The script takes a value only as it reads it. Syncs only lend values to later calls and to compiled code. |

A call that only reads by name is withheld only once some task seems to set a variable or has done so.
That guess decides no answer: other calls still tell what they read, and if one has missed a variable the job stops.

## What it costs

A task that touches no variable pays for one system call: 2.4, 1.9 and 1.6 us in three runs on a busy machine. A task whose program inherits another task's variable runs twice.

## Imports, and code that walks `environ`

What a library sets as it is imported was at first kept apart, and found only by name. Programs and listings missed it. It is now residue like
the rest, with two additions, since each worker imports a library once and a line-by-line run once in all:

- Each such variable comes with a *mark*. A call that is given the mark does not set the variable again, so `PATH` grows only once.
- The worker undoes the variable after the task, and sets it again when a later task imports the loaded module. Python asks the module's
  `__spec__` for `_initializing` at each import, which is the hook. A new worker for each such task would import scikit-learn each time.

Nothing foretells a library's own late import, as xarray's of netCDF4. So every task that starts a program or lists the environment is now
retired in order, and the script's programs wait for each line's first call. A first wave that runs a program and then imports netCDF4 runs
twice. To stop the job instead would have refused a common script.

A walk of `environ` passes no hook. In a worker it points to a copy of the list in a mapped file, and `/proc/self/pagemap` says after each task
whether that was read. To count each library that imports the symbol would count libgfortran, and so every task that has NumPy.

## What the fault tests found

Resumes and a killed node were right at once. `--reuse` was right too, but after an edit it ran each worker's first call that set a
variable again. The test for "inside an import" resolved the script's path during the task, so the task had used that file.
