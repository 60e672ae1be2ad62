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

Results are withheld only once some task seems to set a variable or has done so. Otherwise every task that starts a program would be
retired in order. That guess decides no answer: other calls still tell what they read, and if one has missed a variable the job stops.

## What it costs

A task that touches no variable pays for two stores and two loads. A task whose program inherits another task's variable runs twice.

## Imports, and code that walks `environ`

Each worker imports a library once, so to run a call again would not set the library's variables again. They are therefore kept apart.
The worker keeps them and tells the script, which takes one on when it asks for it by name. If the script or a later task has asked too
early, the job stops. Programs and compiled readers do not count, or `import netCDF4` in one task would stop a job whose other tasks run
`ncks`. That is still a known issue.

A walk of `environ` passes no hook. A followed library that imports that symbol counts as reading all variables whenever its code runs.

## What the fault tests found

Resumes and a killed node were right at once. `--reuse` was right too, but after an edit it ran each worker's first call that set a
variable again. The test for "inside an import" resolved the script's path during the task, so the task had used that file.
