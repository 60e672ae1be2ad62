# Run-ahead: designed, and not built

**None of this is in Tessel.** Speed work waits until no known bug gives a wrong answer, and [some still do](../docs/known-issues.md).

A loop that uses each member's result runs one member at a time: about 3% of achievable on 32 slots (`bench/loops`).
The idea: the script waits as it does now, while a jailed copy, a *scout*, runs on and starts the calls that it meets.

## Options

Shares of ideal on 32 slots for `bench.realistic`. They are single runs of a prototype, on a busy machine, mostly on tmpfs.

| Option | members | fortran | netcdf | calibration |
| --- | --- | --- | --- | --- |
| A scout that guesses branches | 0.84 | 0.76 | 1.00 | 0.90 |
| The loop's body as a task, after edits (refused without) | 0.61 | 0.73 | 0.47 | 0.80 |

Deferring the script's operations was not built: it would have to roll back sockets and programs.

## What failed

- Guessing gained nothing on five unseen scripts. Giving up a loop's turn, and forking again in *passes*, reached 0.55 to 0.81 on the ten
  of `bench/loops`. Of nine more, six reached 0.66 to 0.88, and three stayed under 0.33.
- The prototype applied results by a path of its own, and **8 of 1,165 table cases were wrong**.
- Scouting from the first call made 50,000 trivial calls take 13.6 s, against 1.9.
- Retiring stays serial, at 0.11 to 4.3 ms a call, so this cannot fill 51,200 slots.

## An untried design: a fork for each turn

A scout uses the ordinary call path. Where it would wait, it forks: one copy waits for real results, and the other starts the next turn.
A broker runs their calls on idle cores. An attempt stands for a real call only if code, arguments and inputs are the same, and is then
stored and retired like a worker's outcome. Landlock and seccomp are the jail.

These obstacles were found by reading. Nothing was run.

| Part | Finding |
| --- | --- |
| Forking | At-fork hooks close the session and reseed `random`, so the fork must skip them. Many parts check the process id. `Link.settled` is one watermark, and turns that are given up leave gaps. |
| Matching | Attempts should outlive their scouts, so that a wrong turn costs little. |
| Adopting | NaN names hold the call's fingerprint. Treating a call as skipped turns off checks of times and locks. Each adoption pays two syncs and an append, unless attempts are durable already. |
| Attempts | They need no second master. But nodes cannot evict a unit, and a template's workers share one standard error. |
| Files | The tasks' view can serve, in frozen layers, since a copy at each fork is quadratic. It still changes real folders' modes and times. Starting a program waits for every pending path, and `tempfile` reseeds in a child. |
