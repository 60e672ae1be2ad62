# A check that goes by outcome

A limit must be one that `--check` finds. Each of its rules watched one place, by the code that a normal run uses, so it missed
whatever a normal run misses.

| Option | Verdict |
| --- | --- |
| Also run each call on a clean worker | Not built. It misses what the *script* lacks, and faults calls that a normal run rightly primes. |
| Run the whole job in a namespace with an overlay | Not built. Many sites forbid user namespaces. |
| **Run the whole job both ways, and undo each with its own log** | Chosen. It finds any difference in output or files that repeats. |

A rehearsal is a run of the job itself, so one that is killed is undone by the next run. A script's line must not be seen twice, so the
observer kills a rehearsal before it connects to a server or starts an unobserved program. Until that was built in, a test's server was asked
in each rehearsal. A datagram that compiled code sends, a write to a device, and a program's use of a named pipe are not stopped.

The visible run is not one of those compared, since it gives tasks blanks and recorders. So a check makes three runs, or five if there is a
difference. A time that is printed so coarsely that each way repeats it can pass for one. The fault shows both texts.
