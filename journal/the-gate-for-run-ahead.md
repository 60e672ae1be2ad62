# The gate for run-ahead

**Problem.** Few of the table cases wait in a loop, so with run-ahead merely on, almost none would meet a scout. An earlier prototype
was right on every script that it was built for, and wrong on 35 of 1,017 cases once scouts were forced on them.

**Choice.** `tests/ahead/test_gate.py` runs the tables and the random programs through their own judges, with a scout forced at each call or
wait. The prototype's gate was a script with its own pool, cache of oracles and verdicts. As tests it needs none of those, and cannot
drift from the rules of the ordinary run. It pays for an oracle's run each time.

*Hazards* are loops written so that a scout guesses wrong, or an attempt runs before something that it depends on. They aim at files,
sockets, System V objects and processes of their own. [A second author's](testing-the-jail.md) are most of them.

## The whole gate

Each forcing has 1,750 table cases, 300 random programs and the first 31 hazards. They ran with 20 workers on 32 shared cores.

| Forcing | Code | Passed | Differed | Calls adopted | Tests in which none was | Minutes |
| --- | --- | --- | --- | --- | --- | --- |
| `hasty` | `2dca680b` | 2,081 | 0 | 42,707 | 367 | 8 |
| `patient` | `2dca680b` | 2,080 | 1 | 48,173 | 366 | 11 |
| `waits` | `2dca680b`, and `1e1f97cc` for the last 595 | 2,081 | 0 | 1,281 | 1,881 | 7, and more on four cores |

`waits` is the weakest: a spine that races the script seldom wins in a case of a few calls. And a forced scout has none of the policy, so
the hazards also run `unforced`.

The one difference was an older fault, which a pause of 0.5 s after the first call shows with no scout. A task wrote a file undeclared, and
the next line declared it. That line learns to wait if its first look has waited for the writer. When the writer happened to be done, it learnt
not to, and the second turn stopped the job. Adoption makes writers be done. Now a look also counts a writer that the script has not yet asked for.

An earlier run of a third of the cases had found two more:

| Difference | Cause |
| --- | --- |
| Three cases logged a warning twice | To find the loops, the script parsed its own file inside `catch_warnings`. That makes Python forget what it has shown. The first prototype met the same trap in its fork. |
| A server got messages from calls that were never made | Their worker had [a connection from an earlier call](what-an-attempt-may-trust.md). |

As the default changed, all three forcings ran again on `195a96fc`, and one of 6,573 differed. A scout had set a file's extended attribute, and gave an attempt
its copy, which has none. An attempt that asks a private file for a `user.` attribute now ends, and its call runs as usual.

## Other runs

| What | Code | Result |
| --- | --- | --- |
| 127 hazards, `unforced`, as an account with no privilege | `a5072244` | All pass. |
| A third of them on each of Python 3.12, 3.13 and 3.14 | `a5072244` | All pass, but for one that used `os.memfd_create`, which that Python lacks. |
| One test of the gate in 30 on each of those, `hasty` | `a5072244` | All 233 pass. |
| The 127 hazards again, as root | `eed38f9c` | All pass. |
| 1,432 of about 3,700 other tests, with `TESSEL_AHEAD=1` | Three states, up to `eed38f9c` | Two fail. One expects that `tessel cost` shows no lost time, and the other failed with run-ahead off too. |

## What the gate cannot see

It compares answers, so a loop that stays serial passes. [One that renames a fixed output](renames-that-do-not-wait.md) did, though no call of it was adopted.

The ordinary run has a few of these tests: some hazards, one case in 400, and a random program.
