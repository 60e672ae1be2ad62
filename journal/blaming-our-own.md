# `tessel why` blames Tessel when it is Tessel

**The problem.** On 100 machines the master took a whole core, the script took 20 s to fill the slots, and results took 40 s after the last step. `tessel why` put it all down to the user's chain of steps.
Idle slots were blamed on whatever the oldest running task was part of, and in an ensemble that is always a chain.

| Cause | How it is told | What lost |
| --- | --- | --- |
| `master` | Over 30% of the last 2 s, its turns ended with work left over, or with the script's socket paused | Its CPU time, which is 50% for a full master on half a core. The time inside its handlers, which leaves out TLS and decoding. |
| `calls`, `script` | The script is running, and most of its latest calls are on strands that began among them and could start | Its rate of calls alone, since a script that lengthens one chain is as fast, and there the chain is to blame. |
| `retiring`, `results` | No task is unfinished, and the script still waits | Blaming retirement whenever it lags. While tasks run, those are as much the limit. |
| `heads` | An append has been out for 2 s | |

If the tasks that are left average under 2 ms, `short_tasks` still comes before `master` and `calls`, since its advice is the one that helps.

Units that have ended, but whose news waits in a full master's inbox, still count as running. So `master` is understated by that much.
