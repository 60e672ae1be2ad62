# Run-ahead: a fork for each turn

**The problem.** A loop that prints, tests or saves each member's result runs one member at a time: about 3% of achievable speed on
32 slots. Of ten scripts by an author that saw only the API, nine did so. The idea: the script waits as it always has, while jailed
copies of it, *scouts*, run on and start the calls that they meet. This file is about what the scouts do (`script/ahead/`). The
[master's part](adopting-attempts.md) and the jail have their own.

A share is max(work / slots, longest chain) over the wall time, start-up included.

## Options

| Option | Result |
| --- | --- |
| Defer the script's operations, and retire them in order | Not built. It would have to roll back sockets and programs, and its guesses would decide answers. |
| Mark the loop's body as a task | Refused on all four realistic scripts, for a shared generator or an open file. After edits, 0.47 to 0.80. |
| One scout with *unknown* values, which guesses branches | 0.76 to 1.00 on the four scripts that it was built on, and nothing on five unseen ones. It applied results by a path of its own, and 8 of 1,165 table cases were wrong. |
| *Passes*: one scout gives up each turn at a missing value, and is forked again when results have come | 0.44 to 0.80 on ten scripts, with the master adopting. Each pass repeats all finished steps and gains one, so long members are quadratic: 710 of 3,840 calls in 45 s, where 12 s would do. Under 0.33 on six of ten unseen scripts. |
| **A fork for each turn**, on true values | Chosen. As a toy: 0.84 on the ten, 0.87 to 0.98 on five of the ten unseen, and 0.90 for long members on 256 slots, where passes stayed under 0.46. |

The toy tried three ways to get from one turn to the next. Only leaving the turn fails on a counter or a generator that advances after
the wait. Carrying an unknown value through it failed on the counter. Carrying an earlier turn's real values passed both.

## What was built

- A **spine** makes each turn's calls up to its first real wait, and skips to the next turn. Once the script has seen a turn make a call
  after a wait, the spine first forks a **finisher**, which waits for true values and runs that turn to its end. One-call loops need none.
- A call's **place** is the turns that it is in. It is the same in the script and in a scout that has skipped earlier turns. The count of
  equal calls in a fingerprint is not, and a model that reads a namelist is called with no arguments at all.
- A loop's **rung** says how a spine skips: *leave* the turn by an exception; *carry* on through it with the values that the same wait
  last got; or not at all, since it is a *chain*, and then the loop around it is used. A miss costs two points and a hit earns one. Below
  zero the loop climbs. A chain is tried again after 4 idle turns, then 16, then 64.
- Chains mostly show at no cost, within 30 ms of the first fork: a call reads what a skipped one makes, or repeats it.
- A **probe** carries one turn through, and its next call is compared with the spine's. Without it, `draws` learned that leaving is wrong
  only when its first member had ended, and wasted 181 attempts; with it, none.
- A **vanguard** is a spine that forks nothing. It fills the slots while the spine is still forking.
- A finisher has not seen earlier turns' results, so after `if score > best` it makes calls that the script will not. The script counts
  wasted attempts by line. Such a line's calls then get only idle slots, and nothing waits for them. On `records`, 8 of 500 task-seconds
  were wasted. The toy wasted 1,250 of 1,950 on a script of that kind.

**Loops with no hook.** The user's loops, comprehensions and generator expressions get a test of one attribute for each turn, and an
`except` clause that costs nothing. A library's loop is assumed wherever a library or a built-in function calls the user's function, and
each new frame is a turn. Frames are told apart by a tag in `f_trace`: holding them would keep their variables alive, which changes when
files close, and their addresses are reused at once. A loop that reads a generator counts as the rest of that generator's turn.

**A scout has one thread**, and hears only what it asks for. So it can fork at any wait with no lock to take. It keeps the rest of the
runtime, and `runtime.py` lists the few things that it changes there.

## Figures

[`bench/loops`](../bench/loops/README.md) has each script's share, and the method. The targets were not met.

| | Target | Measured |
| --- | --- | --- |
| The 13 scripts: median | 0.82 | 0.74, from about 0.03 |
| Those at 0.75 or more | 13 | 5. The worst is 0.58. |
| With four times the members: median | 0.90 | 0.91 of the 11 that were run; 0.89 if the other two count as misses |
| 256 slots | 0.80 | 0.75 with no finishers, and under 0.48 with one for each member |
| Scripts that never wait | under 2% | 5% for 50,000 trivial calls (2.57 s to 2.70, medians of six), 4% for plain Python (3.13 to 3.27, of five), 3% for generations that fill the slots (10.32 to 10.67, of three) |

Most of the shapes, on runs of only 10 to 16 s, reached 0.67 to 0.82 once each. `years` got 0.43 and then under 0.40, and `cycles` under 0.33
on four cores. Neither was traced to the end. The changes were not timed one by one.

## What failed, and wrong guesses

- **Nothing was adopted at first.** A task's kind includes the script's priority and resource limits, and scouts lower both.
- **The script's own checks work against a scout.** Publishing merges a file with what others have done meanwhile, and for a scout the
  other is the script. Guarding a pending file asks the kernel for a lease, which the jail refuses, and then searched all of `/proc`:
  70 ms a call. Scouts now publish by a rename, and guard nothing.
- **A skipped wait taught the wrong lesson.** A line that looks at an undeclared file stops waiting once a wait has brought nothing, and a
  skipped wait never does. `soil_namelist` then failed in every turn.
- **A line of the text is too coarse.** With one wrapper around a task, both the wanted and the wasted call had the same line, and waste
  was never noticed. A line now includes its two callers.
- **Restarting whenever a line's record changed** forked hundreds of finishers again. It now happens at 4, 16 and 64 wasted attempts.
- **A slow spine is not a wrong one.** On a crowded machine, blaming each call that no scout had made turned good loops into chains.
- A call also tells its task the size of the file that it overwrites, which no scout can know. The master now accepts a larger one.
- **A progress bar has a thread.** Refusing to fork beside any thread left such loops serial. A library's daemon thread is now allowed.
- Two scouts hung: one was forked while another thread held a lock that was not on the list, and one took reports with its file hooks on.

## What stands in the way

These were the guesses at that point. [where-scouted-loops-lose-time.md](where-scouted-loops-lose-time.md) has what was then found.

- **The drain.** A perfect scout that starts members in program order gets 0.88 on these scripts (computed). The script's start and imports
  take another 0.8 to 2.2 s of 25. Starting long members first would give 0.96 (computed), but needs their durations.
- **The script's own lines.** `surge_program` spends its time starting programs and recording them, one after another. `estuary_shell`
  and `snow_named` look the same, but were not profiled.
- **A lazy import** in the first turn changes every task's kind, and so voids the first wave: 2.1 s in `larval_drift`, and 2.5 s in
  `warming_scenarios`. A finisher that has ended early could go on as the spine, with the imports made. Not tried.
- **One spine forks all finishers**, at 13 ms a turn in `tracer_retry` and 20 ms with pandas and SciPy loaded. That feeds 256 slots only if
  members last 3 to 5 s. Spines that each fork for every n-th turn would divide it. A finisher could also end at its turn's last wait,
  and is often forked from a script that has yet to run its code once.
- **A wait with no clause around it**, in a `lambda` or a comprehension, cannot be left. So the spine starts only after the first call,
  whose values it carries. A scout could rewrite the code's exception table. Not tried.
