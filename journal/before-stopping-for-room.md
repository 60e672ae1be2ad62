# What goes before a job stops for room

Six plain loops stopped with "the nodes' disks are full", though little was live. One had 32 MB live on 400 MB of stores.

| What held the room | Options that lost | Chosen |
| --- | --- | --- |
| Lists that calls were given, and written objects. The script's tables sweep by its own memory. | Sweep at each call: quadratic. Sweep on the thread that hears the master: it would run finalizers there, and count references while the script moves them. | The thread that waits for tasks sweeps, when the master says that room is short. On full disks it also collects cycles. |
| The arguments of a call whose error was caught | | Tessel keeps each error, whose traceback kept the frames. The same sweep clears them. |
| Logs of 52 accumulators, each allowed a sixteenth of a node | Replay when room is short: a resume would batch them otherwise, and run done tasks again. | All but the largest share an eighth of the room, which every run of a job measures alike. |
| Synced values, and folders that were put on disk for a process pool to see | Free them when disks run low: a resume must then remake whole chains, and low disks are common. | They go after 20 s of full disks with nothing done, largest first, until they are under 1% of the job's bytes. Later ones of that size are not kept. |

**Wrong guesses.** The caught errors looked like the master's fault, since it keeps a failed task's inputs. It had let go of them already.
At first only half of the synced bytes went at each failed write. A run could then end on full disks, and its resume had no room to make the first value again.

**Costs.** A job that syncs more than the disks hold stalls once for 20 s, and so does its resume, which makes all of those values again.
A resume of a job from 0.3.2 with many large accumulators batches their logs otherwise, and so runs some done tasks again.
