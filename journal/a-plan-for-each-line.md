# A plan for each calling line

## The problem

After [the first steps](the-path-of-a-call.md), the README's loop still took three times its aim of 20 µs a call, and the ramp was a quarter of what the
full-size job lost. The profile was flat: 29 frames and 170 lines, with no line over 1 µs but the system calls.

Python's own samplers mislead here, since they see only the instructions at which the interpreter looks for signals. These profiles came from a timer's
handler in C, which read the running frame's instruction and weighed it by the thread's CPU time. The machine's speed changed by half from minute to
minute, so two designs were compared inside one process, in alternate blocks of 1,200 calls.

## Options

| Option | Estimate, as a share of the old time | Verdict |
| --- | --- | --- |
| One guard in front of the tests, in the same functions | 0.85 | Too little by itself |
| **A closure for each line, behind guards that the parts make, with inner loops in C** | 0.6 | **Chosen** |
| The same, with the bookkeeping of five modules copied into one flat closure | 0.45 | Not built. Each copied part would gain 3% |
| A list of steps that Python makes and C runs | 0.4 | Not built. Its steps are calls of the same dict and set functions that specialized bytecode makes, so it gains little over flat Python |
| The whole call in C | 0.3 | Not built. It is a second copy of the most delicate logic, and C reads an attribute more slowly than specialized bytecode does |
| Putting the tables off, and filling them a batch at a time | 0.9 | Not built. Every reader of those tables would have to catch up first |

Only the chosen row was measured. The others are sums over the profile's lines.

## The design

From its third call, a line has a *plan* (`script/plans.py`). Each part has a `keep` beside its tests, which tells a guard why they found nothing. The
guards read attributes anew, so they never go stale. The plan then calls the same functions as the general way to encode, rename and note the call. A
miss returns before anything is submitted, and a plan that misses eight times in a row is dropped, for longer each time.

There are two guards, because order matters. The first stands for the tests that may send a call elsewhere, such as into the script. Only then may the
call's place be marked in the output and in the undo log. The second tests the process's state, which that marking can change.

The earlier objection to plans was that a new test would be skipped in silence. `tests/script/test_plans.py` counts the conditions and calls in each
function that a plan skips, and names the `keep` to extend. It caught a change within ten minutes, which proved harmless. It also runs one script both
ways, and demands the same bytes for every call.

## What each step gains

CPU µs for a call in the script's thread, by the comparison or the profile named.

| Step | Gain | How it was measured |
| --- | --- | --- |
| The plan, against the new general way | A step and its reader 33.7 to 26.4; the README's loop 39.1 to 32.0; scalars 13.7 to 10.6 | The best of 25 alternate blocks. The medians were 48 to 36, 56 to 46, and 17 to 12 |
| NumPy's numbers and flat globals are encoded the light way | 33.0 to 19.8, and 16.9 with the plan | The same |
| Libraries' lists and sets in the C heap are frozen too | A look with the usual imports 14 to 5; a scalar call there 48 to 19 | One script, before and after |
| The record of a call's strings is found by a key, in C | 11% of the call to 5% | Profiles |
| The link's step is in C | 3.5% to 1.5%, and three frames | Profiles |
| Guards that are tested together ask for the directory once | One system call of nine | The budget |
| The log of copies is written by Tessel's own marshal, and drops are sorted in bulk | Within the noise | Profiles |

## All together

On an idle machine of 32 cores, three runs in turn with `2dca680b`. The first row ran alone, and the others side by side. All but the first are CPU µs to submit.

| Case | Before | After | Aim |
| --- | --- | --- | --- |
| The full-size job's script, 248,000 calls: calls a second | 20,278 / 20,361 / 22,362 | 26,581 / 28,637 / 29,314 | 50,000 |
| `tiny` | 29.8 / 21.7 / 21.5 | 16.1 / 15.2 / 13.1 | 12, with retirement |
| `study` | 72.7 / 71.2 / 61.1 | 50.6 / 46.6 / 36.6 | |
| `loop` | 90.6 / 75.4 / 72.6 | 62.7 / 60.2 / 56.5 | 20 |
| `stack` | 154 / 154 / 153 | 123 / 123 / 118 | 40, with retirement |

**Every aim is missed.** `stack`'s 12,000 calls include the looks before the first freezing, and the freezing itself.

The cost is flat. In one run of the full-size job's script, on a busy machine, a call took 25 µs from call 20,000 to 100,000, then 23.5 to 500,000, 22.4 to
one million, 24.7 to two, and 25.5 to three.

## What is left

A planned call enters 15 frames, and a scalar one 8. A fifth of the time is the guards, and half of that is seven system calls: the directory, and the
handlers of six signals that compiled code may have set. No one call gives all handlers. The bookkeeping for copies, strings and paths is a third.

A line gets no plan if its call has an array, an object or a nested container, or if it has new paths each time. Nor does it if the script has a file open
for writing, has loaded a compiled library of its own, or has replaced a library's function. The case `usual` is such a line.

To reach 50,000 calls a second on that machine takes a further 0.57. By the estimates above, only the whole call in C gives that.

A second look, with run-ahead on by default, found no small gain. In a profile of the full-size job's script (248,000 calls, 32 µs each on overloaded cores), the
interpreter had 70% of the time, the kernel 13% and Tessel's C about 10%. Other threads than the main one took 11% of the process's CPU time. Run-ahead adds one frame to a
call, `AheadLink.submit`, which the budgets leave out because they are counted with it off. Timed alone, that frame takes about 0.1 µs, so it was not moved into C.

## Wrong guesses

- That retirement was a third of the cost. Routine reports already retired in runs, for about 5 µs a task. The rest of that figure is threads that wake
  every few milliseconds, divided by the few tasks that two slots finish meanwhile.
- That the first plan fitted the README's loop. Its `Accumulate` line never did, since the plan had a recorder of its own that nothing had encoded. Nor
  did any script with an `is` in it. Both fell back in silence, so the test now counts the calls that take the general way.
- That libraries' arrays were much of what a look still compared. Freezing those too gained nothing, so they stayed unfrozen. [That had another cause](plans-in-c.md#wrong-guesses).
