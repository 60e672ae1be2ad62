# Testing the jail and the attempts from outside

**Problem.** The first hazards were written by the author of [the jail](the-scouts-jail.md), and so held only what that author had thought of.
The forced gate hardly helps here: its scripts were not written to have a wrong turn.

**Method.** A second, model-run author wrote scripts from the design's description, before reading the code, and more after reading it. Each runs with the real
policy, and is compared with the line-by-line run. They are in `tests/ahead/cases/scouts.txt` and `attempts.txt`. A failing one was run again with run-ahead off.

| | Scripts | Right | Wrong with run-ahead off too | Wrong |
| --- | --- | --- | --- | --- |
| Before reading | 80 | 69 | 2 | 9 |
| After reading | 22 | 16 | 2 | 4 |
| Libraries that open something on import | 3 | 0 | 0 | 3 |

Of the 16, one was a scout's. The kernel's guards held against descriptors, offsets, locks, mappings, terminals, signals and programs.
The other 15 were attempts', which have only the library's hooks: a list of what is allowed beats a list of what is not.

## Mended

| Trace or wrong answer | Now |
| --- | --- |
| A scout's read set a file's time of access | It opens with `O_NOATIME`, which the kernel grants for the user's own files. |
| An attempt changed the script's cores and limits, took bytes from its pipe through `/proc`, and reported that a program ran which the script had ended by the call (3) | It ends before it names a process that is not its own. |
| An attempt that crashed left `core` in the user's folder | Its true limit on those is 0, and it is shown the script's. |
| `cp new model` failed with "Text file busy", since a wrong attempt was running `model` (2) | If none of the script's own programs runs the file, emptying it replaces it. |
| The script changed a file in `site-packages`, and attempts had read the older one | Such a change dismisses all attempts. |
| A wrong attempt had left a limit, a signal's handler or a setting of SQLite in its worker (2) | Only if the script never calls that function; see below. |
| A library had opened a log, a socket or a mapping as the template imported it, and attempts wrote there (3) | No attempt runs in such a job. |

One mended script then hung. Its last call was bound to an attempt that was still running the old program. A call now gives up an attempt that is far overdue.

### A busy program

| | Against |
| --- | --- |
| Each attempt runs a copy, as a scout does | Every attempt pays, for a model of perhaps 100 MB, and a copy has to pass for the disk's file in each check. |
| The script waits, and has the attempts cancelled | The writer may be `cp`, which cannot speak to the master. |
| A lease tells the worker that someone wants to write | From the order of the kernel's checks, the write is refused first. Not tried. |
| **Replace the file, after the kernel has refused** | Only for an opening that empties a file of the user's with one name. It also serves real tasks that the script has not waited for. |

### State in a worker

Tessel puts back what it can read, and gives a function's first calls a *trial* for the rest. A function that only scouts call gets none, so what it left went unseen.

| | Against |
| --- | --- |
| A new worker for each attempt | Each pays for its lazy imports and compiling. |
| Take back all that ran after an abandoned attempt in its worker | Real calls have retired by then. |
| No attempt until the script has called its function | The slowest first stage would hold up every second one. |
| **Retire the worker after an attempt of a function that the script has yet to call** | One more worker for each slot, at most once for each stage that is then called. |

That leaves a function that is called, and passes its trial, but changes such state only for arguments that the script never passes. Real calls after the second rest on the same assumption.
The two scripts were of that kind as first written, and so would still differ. The kept cases have a function of their own for the change, and fail without this rule.

## Not mended

- **Clocks** (2). A task that reads one gets a time before its call, and two members' spans overlap. Nearly every model times itself, so ending such attempts would end run-ahead.
- **An attempt's time of access** (1). `O_NOATIME` would be wrong for the adopted ones, which are most, and scratch disks purge files by that time.
- From reading only: a look-up of a host's name passes no hook, so an attempt may send one before it ends at its `connect`. A *task* that changes
  installed software dismisses no attempts. If the script is process 1, as in a bare container, ended scouts become its children.
