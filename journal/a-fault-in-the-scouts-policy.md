# A fault in the scouts' policy

**The problem.** Run-ahead promises that a scout costs only speed. But the code that decides when to fork one runs in the real script, inside its
calls, waits and loops. An exception there came out at the user's line, where it ended the job or, worse, met the user's own `except`.

| Option | |
| --- | --- |
| `try` around each of the policy's methods | The policy did the waiting, so a `TimeoutError` from the user's signal handler would have been swallowed as its fault. |
| Tell them apart by the traceback | A guess, and it would decide what the script sees. |
| Run the policy on a thread | It reads the main thread's frames and forks from it. |
| **One guard, and a policy that never waits** | Chosen. |

The link and the loops' hooks know only `script/ahead/guard.py`. The policy returns a `Pause`, and the guard does the waiting outside its `try`. Handlers
are put off while the policy runs, as in Tessel's other steps. So whatever comes out of it is its own. The guard then ends all scouts, says so once, and the
script goes on alone. It also returns the call's own kind whatever the policy says, and never lets a loop's clause catch anything in the script.

The test raises an exception at the nth function that the policy enters, by a profile hook. It found two ways round the first version: the condition that a
pause waited for was a `lambda` of the policy's, and the guard asked the policy whether it was in a scout. Both ran outside the `try`.

It later hung once, by chance, since what is nth depends on timing. The fault had hit the function that released one of the locks that a fork holds, so the
link's thread could take no more news. One `finally` now releases them, and enters no function of the policy's. A second test aims at the fork by name.

The guard loads the policy at the first wait of 20 ms, which saves other scripts 5 ms.
