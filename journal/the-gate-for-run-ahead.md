# The gate for run-ahead

**Problem.** Few of the table cases wait in a loop, so with run-ahead merely on, almost none would meet a scout. An earlier prototype
was right on every script that it was built for, and wrong on 35 of 1,017 cases once scouts were forced on them.

**Choice.** `tests/ahead/test_gate.py` runs the tables and the random programs through their own judges, with a scout forced at each call or
wait. The prototype's gate was a script with its own pool, cache of oracles and verdicts. As tests it needs none of those, and cannot
drift from the rules of the ordinary run. It pays for an oracle's run each time.

*Hazards* are loops written so that a scout guesses wrong, or an attempt runs before something that it depends on. They aim at files,
sockets, System V objects and processes of their own. The one in which a task reads the clock was left out: it fails, by design.

## So far

It has not been run whole. These ran on four shared cores, each case with one kind of forcing, on two states of the code.

| | Passed | Differed |
| --- | --- | --- |
| Table cases, `patient`, as the scouts first were | 338 | 3 |
| Other table cases, half an hour later: 122 `patient`, 79 `hasty` and 75 `waits` | 276 | 0 |
| Random programs, of 300 | 61 | 0 |
| Hazards, `hasty` | 30 | 1 |

| Difference | Cause |
| --- | --- |
| Three cases logged a warning twice | To find the loops, the script parsed its own file inside `catch_warnings`. That makes Python forget what it has shown. The first prototype met the same trap in its fork. |
| A server got messages from calls that were never made | Their worker had [a connection from an earlier call](what-an-attempt-may-trust.md). |

All four pass now. One more case ran out of time while other tests had its cores, and passed when run again.

The ordinary run has 13 of these tests: five hazards, one case in 400, and a random program.
