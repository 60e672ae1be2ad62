# Relays: finishing turns without a fork for each

**The problem.** A member that waits between its calls needs a finisher, which is a fork of the script. The aim was 1,700 slots within 8 GB on
the script's machine, so 3 to 4 MB a finisher. On 256 slots, a script that imports only NumPy had 167 finishers in 2.2 GB, and was under half of achievable speed.

## What a finisher dirties

I guessed that one scan of the heap was to blame, and profiled a finisher with page faults in place of the clock.

| Pages of 4 kB | |
| --- | --- |
| 640 | The fork itself and the jail, before any of the script's code |
| 1,000 | Listing the compiled modules, which a process does at its second call. The spine is forked at the first. |
| 2,300 | Spread over hundreds of functions, none above 31 |
| 1,750 | For comparison: one turn of a spine that has run them all before |

Python writes to each object that it touches, and the objects of one call lie all over the heap. So the floor is 7 MB, and 6 GiB cannot hold more than about 900.

## Options

| Option | |
| --- | --- |
| Warm the spine first | It would save a quarter. Not built. |
| Fork only when a member's first result is there, and end at its last wait | It saves two of n waits, which is nothing for long members. Not built. |
| Passes, which [run-ahead.md](run-ahead.md) rejected | One process repeats every finished step, and gains one step for each pass. |
| **Passes that all run at once** | Chosen, where finishers do not fit. |

Relay k goes through all members in order. It waits for the true values of each one's first k waits, makes the calls that follow, and skips the rest. It forks relay
k + 1 when it first has to skip. The master needed no change, since it knows a repeated call by its place.

For members of n waits, that is n processes, and about n/2 repeats of each call. Counting 0.5 ms of the master's for a repeat, relays beat 450 finishers on 10 s tasks
up to n of about 75 (computed). So the 64th relay forks finishers.

## Figures

`python -m bench.adoption.scale legs`: three calls a member, with a wait after each. One run each.

| | Finishers | Relays |
| --- | --- | --- |
| 256 slots on four crowded cores, 12 waves of 2 s | Under 50%, 2.2 GB | 66%, 0.22 GB |
| 1,728 modelled slots, 6 waves of 10 s | | 67%; the slots were full until the drain |
| 1,728 real slots, 18 waves of 10 s | | 86%, 0.4 GB |

Where finishers fit, they are better. On 32 slots and the same four cores, with relays forced, before those could split into lanes:

| | Finishers | Relays |
| --- | --- | --- |
| `snow_named` | 78% | 82% |
| `tracer_retry` | 80% | 77% |
| `aquifer_steady` | 73% | 63% |
| `glacier_legs` | 51% | Under 39% |

A relay takes members in order, so each leg starts as late as the slowest earlier member allows. That costs nothing while first calls can fill the slots, and lengthens the drain.
In `glacier_legs` each relay also waited for three renames a leg, and fell behind the script. A busy relay now splits like a spine. That was not timed by itself.

## Not tried

A relay could leave a straggler to a finisher. And once the spine has ended, the members with the fewest steps done should go first, which would shorten the drain.
