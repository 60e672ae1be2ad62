# A gate that is quick and steady

## Problem

CI ran 11,083 tests, forty at once on 32 cores, for 29 minutes, and refused four of five changes in a row. Each time it was one or two tests that fail only
now and then. It continues [CI's time](ci-time.md).

## Where the time went

One run of all 7,142 tests on Python 3.11, beside other work, summed to 33,900 s. The tables of cases were a third of that, and the rest is spread
thinly: no other test function took over 600 s in all.

## What was chosen

| Change | Why |
| --- | --- |
| `scripts/test` keeps every test, but one case in four of each table (`tests/suites.toml`). That was about 5,470 of 7,426. The open bugs' scripts all stay, since some inject faults. | A case is drawn by a checksum of its name, so nobody chooses, and a new case does not move the others. The list names what is cut, so a new test is in by default. |
| Other Pythons get a fifth of their share, and all unit tests of values: about 450 each, from 1,500. | They were half of the work. |
| They run before the gate, and not beside it: 24 tests at once, from 40. | Most rare failures were races that need a process to be held up. |
| Each of pytest's workers has its own `/tmp`, by a mount namespace. | A job watches `/tmp`, so it saw other tests' files. |
| `Command.wait_for` keeps its condition's first true result. | It tested that again, and one of `test_why`'s conditions holds only for a moment. |
| Two races of the product's were mended: [a kept socket](bugs/kept-socket-made-calls-run-again.md) and [a seal](bugs/folder-moved-as-it-was-sealed.md). | Each had refused a change. |

`scripts/test --all` is the old CI, overload included, and is for before a merge. No limit, workload or seed was changed, and nothing is retried.

## What lost

- **A `TMPDIR` for each worker** needs no root. But tasks use a named temporary folder unwatched, so no test would have covered what most users have.
- **Fewer slots for a table's case.** Eleven in twelve already share a cluster of four slots, and fewer for the rest had shown no gain.
- **ccache on the tests' `PATH`,** tried to speed up rebuilds, failed nine tests. A script's compiler then writes to a cache, which is an outside effect, so the run may not start again.
  That is right, but a user with ccache will meet it.

## The price

A fault that only one case shows passes the gate three times in four. So `--all` must still be run, and each of its failures is a bug.

## The first runs

| Run | Result |
| --- | --- |
| `--all`, beside other work, 37 minutes | 3.11: 8 of 7,662 failed. Two came from renames that did not wait, which [were taken out](renames-that-do-not-wait.md). Two were races in the product, one old and one new; three were faults of tests or of the simulator's checker. One, about [files' times](../docs/known-issues.md#with-no-script), was not traced. |
| The same, on 3.12 to 3.14 | 36 failed. Those interpreters were reached through a link, so their own libraries counted as the user's. That showed an old `TypeError` in 33, now mended, and a needless wait in two, now listed. The other was the renames'. |
| CI, with a little other work | 19 minutes, from 29: 100 s to set up, 150 s for the other Pythons, and 15 minutes for the gate. The aim of 15 in all is missed. One test of 5,684 failed. |

That one was `test_the_last_version_before_a_failure_is_waited_for`. Its failing task waits for a later one, and its line had just been given 300 quick calls first.
So the two could be put in one unit, where the wait never ends. It hung in 6 of 60 runs side by side. With a `timeout`, which gives a task a unit of its own, it hung in none of 120.
