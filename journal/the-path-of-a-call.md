# The path of a call, and a budget for it

## The problem

On release 0.2.0 the README's loop cost the script 25 µs a call and 2 to retire it. On `c57ca8d3` it was 141 and 68, and on `a72bc777` 200 and 92.
Each fix had added a check, and no test counted them. The script's rate sets how fast slots fill, and how long a resume takes. The aim was 20 and 10.
The floor, a loop that only marshals each call, is 4.

## What was done

The general code still decides. A guard repeats its last answer, and falls back to it. Gains are CPU µs a task over the step before, from single runs
on a busy machine. The first eight rows were measured on `c57ca8d3`.

| Step | Gain |
| --- | --- |
| Probes in place of hashes; see [looking at libraries](looking-at-libraries.md) | `tiny` 34 to 26 |
| No frames for "nothing to do"; `getcwd` keeps the GIL | `tiny` 26 to 21; `loop` 152 to 132 |
| A line's calls share the record of the strings that they were given | `loop` 132 to 100 |
| `Accumulate` calls are encoded the light way, and their proof is kept under a guard | `loop` 100 to 69 |
| Small blobs do not end a batch | `namelist`'s master 859 to 523 |
| One look at a folder for a round of new files | `kept`'s retirement 508 to 398 |
| Workers skip looks that can find nothing | `loop`'s worker 1,014 to 802 |
| Signal handlers are read in C | `tiny` 19 to 16 |
| The look for clean-ups makes no frame objects, and strings are gathered in one pass | `loop` 34.5 frames to 29; the time was within the noise |
| A call with no frame among its objects skips the checks for pandas and SciPy | `stack` 51.5 frames to 31 |

`loop` was then three times as fast as it had been, and took three times the aim. [Plans](a-plan-for-each-line.md) and
[batches of small files](small-files-in-batches.md) came next. The rest of this page is from before those.

## What stands in the way

**The profile of `loop` is flat.** Of 50 µs on a busy machine, the nine system calls take 6: six ask for signal handlers that compiled code may have
set, two for the directory, and one for the length of the output. No other line takes over 1. The other 44 are about 170 lines of Python in 29 frames, at
0.25 µs each. The same lines take 0.05 µs in a tight loop, so the time follows how much code and data a call touches, and not what any line does.

**A plan for each line was weighed, and not built.**

| Plan | Would gain | Why not |
| --- | --- | --- |
| One guard for all the tests that find nothing to do | About 15%: they take 11 µs, and the guard 3.5 | Each new check must also be told to the guard, or it is silently skipped. That is a poor trade for 15% |
| Renaming, the log of copies, the record of strings and the path table in C | Perhaps half, which would reach the aim | It is a second copy of four of the most delicate modules |
| Counting calls of `sigaction` and `chdir` in the preloaded library | 12% | It misses raw system calls, and a folder that another process renames. That drops a check |

**`kept` and `namelist` are flat too.** A kept file takes 80 frames to submit and 210 to show, in 120 functions. A namelist takes 920 frames and 215 system
calls: each of the script's three operations is judged by five parts, and each part asks the disk again. To reach 150 and 350 µs, files must be shown by
another process, and an operation must be judged once, from one status.

**Start-up** is three processes that import side by side, NumPy included. It was not changed.

## Calls that the cases do not have

The steps were tuned on seven cases. Thirty other kinds of call were then counted, in one script with pandas, xarray and Matplotlib loaded. A call with
scalars had 34 frames there, a third of them the gate's, for the helper that made it. These are the dearest, and the next to mend.

| The call has | Frames | Cause |
| --- | --- | --- |
| A dataclass, an array, a `Path`, or a global array or dict | 55 to 85 | Only atoms, flat containers and versions are encoded the light way |
| A new dict, array, view or dataclass | 85 to 130 | Each is kept, sampled and buried, in case a result holds a copy |
| A log file | 70; it was 87 | The open file is looked at for each call |
| A dataset | 620 | It is encoded again, and its index is sampled by a second encoding |
| A new `Generator` | 950 | Its three objects are each sampled by an encoding, several times |
| A small frame with a text column | 1,900; it was 2,400 | As for a dataset, with more parts |

## The budget

`tests/test_call_budget.py` counts, for six cases, the frames to submit, to retire and in a worker, the system calls, and the looks at libraries.
It has no clock. Four things made the first counts vary with the load, and each has a rule.

| Cause | Rule |
| --- | --- |
| The threads that send and receive run once for a batch, and batches shrink when the script is slow | The main thread is counted apart, and the standard library's frames not at all |
| The main thread too works once for each batch, as it hears of dropped versions. That failed one of 60 runs at a load of 150 | Nothing below those functions is counted |
| Some of a worker's and the retirer's frames are for a unit or a message | A function counts only if two tasks in five have it. A stage is not judged if its batches had under 20 tasks |
| The script slept at each mark while it was measured | It waits for an answer on a pipe |

So a busy machine may skip the judgement of the retirer and the workers, and never that of the call. The master is not counted here: its frames doubled under load.
