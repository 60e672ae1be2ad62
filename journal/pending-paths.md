# Renaming, removing and writing a path that a task has yet to write

**Problem.** Any such line waited for the task, so a loop that had one ran its members one by one.
Ensembles that rename a restart file or remove a raw one reached 1 to 4% of achievable speed.

## Options

| Option | For | Against |
| --- | --- | --- |
| Move version numbers in the table | No task, no copy | Versions have one owner, and the history and the checks of undeclared reads order them by number. Each error would have to be written out by hand. Not built |
| Forget a removed path, and let the script use the disk again | Any library or program works on it | The journal has one old content for each path, and a failure needs each generation. Not built |
| **A task that calls the script's own function in its view** | Errors, order, failures and resuming come from tasks | A rename stores the file again, and a removal reads it |

A task alone is not enough. `rmtree("run"); mkdir("run")` would chain each member to the one before.
So an entry says what it is *sure to hold* if its operation succeeds, and a failure ends the script in
any case. A path that is `GONE` gives its next user no input.

The same trick serves `if exists(p): remove(p)`, and a `try` that only ignores a missing file: the test
goes into the task. Guessing the answer was not an option, since it would start tasks that the script
never called.

`open(path, "w")` gives a file whose flushes are lifted appends. `fileno`, `seek`, a ninth flush or a
rename make it wait and become the file on disk, so it need not imitate one.

## Removals that are not of pending paths

They waited for every earlier lifted operation, so a `print` and a `remove` made a loop serial. Lifting
them too would make the path pending, and a task that writes it undeclared would then be refused. So the
removal happens at once, and a hard link in the stash brings the file back if an earlier line fails.

## Programs

To let any child run until it touches a pending file, the preloaded library would have to stop and ask the
script. That is more C than the project has room for. Running it against a private view, and again if it
touched one, would repeat its other effects. So only `mkdir`, `cp`, `mv`, `rm`, `rmdir`, `ln -s` and `chmod`,
with plain options, are known. `touch` was taken out again: it writes markers, which must not follow a failure.

## Returned paths

A future could be given to `ReadFile` along with all that its task wrote, and any other file be read
undeclared. That needs a shared disk in the bad case, and does nothing for `os.remove`. Instead, a task
whose one `return` spells a path in its output, from its arguments, gives that text at the call.

## Figures

32 members of 0.5 s on 16 slots: the ideal is 1 s, and one by one they take 16 s. One run each, on a
machine with a load of 20 to 45 on 32 cores. Every answer and file was compared with the oracle's.

| Loop | Seconds |
| --- | --- |
| Rename; remove; assert that it exists | 1.13; 1.11; 1.17 |
| One run directory, made and removed again; one from `mkdtemp` | 1.19; 1.38 |
| `subprocess.run(["mkdir", ...])` | 1.16 |
| Print a result, and remove its 2 MB input | 1.6 |
| Copy a template, write a namelist, rename the folder | 2.4 |
| A returned path, renamed and copied | 2.3 |
| Rename 20 MB | 2.4 |

The ensembles of `bench/realistic`, on 16 slots and the same loaded machine, one run each:

| Ensemble | Members | Seconds | Share of achievable |
| --- | --- | --- | --- |
| netCDF pipeline | 48 | 54.9 | 0.90 |
| Member-major, with renamed restart files | 48 | 43.5 | 0.79 |
| Fortran, a run directory for each year | 64 | 32.2 | 0.77 |
| The same on a process pool | 64 | 30.1 | 0.82 |

So the pool was still ahead. In another run, 2 s of Tessel's time was publishing at the end, which the pool
does as it goes. A profile of the script showed no one cause: a plain `mkdir` took 2 ms under that load.

## Wrong guesses

Random programs found the first three within 30 seeds, and later a copy into a "folder" that was a file.

- That an entry below a folder shows that the folder is there. A removal that may do nothing is an
  entry too. And a folder that only a task made vanished with its one file.
- That overwriting needs no old content. The file keeps permissions that the script gave it.
- That `copytree` only writes its target. It fails if that is there, so a second run must find it missing.
- That making more paths pending is harmless. A task cannot write a pending path undeclared, and
  `copy(spun_up, "m1/state"); run(1)` had worked because the copy waited. Now the call of a task that seems
  to write publishes first what its arguments or its code name. Publishing on demand, as the task
  retires, would be exact, but the script may hold the table's lock while it waits for that very task.

## What remains

- Any other program waits for all tasks. So do `chdir` into a pending folder, a listing of one, and a
  library that opens a file in one by itself.
- In a script that asks for modification times, renames wait, since a task's output gets a new time.
- A run that is stopped leaves the run directories that the script had made, now all of them. As line
  by line, a second run fails at a `mkdir` that has no `exist_ok`.
