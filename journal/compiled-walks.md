# The master keeps up with the script

**The problem.** A slot has work only once its member's 26 calls are in. On 398 machines that ramp cost 30 s, with the script at 58 µs a call and the master at 82% of a core.
A faster script would only have moved the limit. For 800 machines the master must take a call in, and deal it out, in well under 20 µs.

The profile was flat: a dozen Python loops, each of 1 to 3 µs for every call.

| Option | Verdict |
| --- | --- |
| NumPy for whole batches | A call's edges depend on earlier calls of its batch. And the master does not import NumPy, which keeps its start short. |
| Deal less during the ramp | The ramp is the dealing. |
| A second thread or process | The loops hold the interpreter's lock, and share every table. |
| **Those loops in C, on the same columns** (`core/_walks.c`) | They return all that is rare to Python, such as a failure. Every row is checked against its table's size. |

The fault simulator took the very same 92,247 steps over twelve seeds, before and after. The C that cuts a call's old files out of its fingerprint is tested against the patterns that it replaced.

## What each change gains

These are shares of the master's samples while calls arrive, in `python -m bench.tours`. The machine was busy, so its times are not worth quoting.

| Part | Before | Then |
| --- | --- | --- |
| Cutting endings out of arguments, by patterns | 6% | Under 1% |
| Edges, counts and strands of new calls | 4% | 1% |
| Following a chain | 5% | 1 to 2% |
| Finding the versions that a tour must keep | 5% | 1 to 2% |
| Ranking 800 nodes for each deal | 3% | Once every 0.24 s |

On a quiet machine, in turn with 2dca680b, for 374,400 calls on 100 modelled nodes. Two of three runs are given, since the host held both versions up in the other:

| | Before | Now |
| --- | --- | --- |
| The master's CPU until the slots are full | 9.1, 9.4 s | 6.3, 6.8 s |
| Its CPU for a call, over the whole run | 78, 85 µs | 62, 68 µs |
| The same in the disturbed run, with the time loop outside | 126 µs | 108 µs |

The script took 60 µs a call there, so most of those seconds are not for calls. Later, with a script of 33 µs, taking a call in was 4 µs and dealing it 8, and the rest was:

| Of 23 s | |
| --- | --- |
| 6,800 outcomes, of which 3,700 are legs | 6 s, and 1 s to decode |
| 45,000 messages, mostly in the kernel's sends | 3 s |
| Ticks, which look at every node or unit | 2 s |

## Page faults

The graph's columns are mapped files. At three million calls, a fifth of the master's time went on faults and on evicting pages.

| Advice for the map | µs for each new page | After an eviction |
| --- | --- | --- |
| `MADV_RANDOM`, as it was | 6.0 | 2.7 |
| The same, with `MADV_POPULATE_WRITE` ahead | 6.3 | 2.8 |
| **None** | 1.7 | 0.8 |
| `MADV_HUGEPAGE` | 1.1 | 0.3 |

That is Linux 7.3 on ext4, which reads ahead into large folios. Huge pages were left out, since each of fifty columns would then map megabytes for one cell.
Small tables, and those with a hole for run-ahead, keep `MADV_RANDOM`.

**A wrong guess:** that this would help the table of fingerprints too. Each call touches a random page of it, so it rose to a fifth of the master's time. It now keeps `MADV_RANDOM`,
and is not evicted while calls arrive. The master also keeps up to 384 MB mapped, where it kept 192. Neither was timed by itself.

## Not done

**N calls that each take the same N futures** still make N² edges. Two of the master's four loops over them are now in C, which were 60% of its time in that script. But the script encodes the list for each call,
and a worker spends 4 µs on each input. Only one version for the whole list would reach the speed of a script that gathers the list itself. A hidden task that makes that version would
give every element a copy, which the script's checks of shared objects may then refuse. So it needs an input that stands for many, in the script and the worker alike.

**400,000 arrays into one task** take 17 to 18 s on that quiet machine, where they took 20 to 21. By reading, the worker gives each its own snapshot and its own entry among kept inputs.
