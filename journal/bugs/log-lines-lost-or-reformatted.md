# Tasks' log records were lost, or got a later format

**Found by** a model-run test of clients and connectors.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Tasks called `basicConfig(filemode="w")`, or added such a handler if there was none. Only the last task's lines were left. | A task's handlers stay in its worker, so each emptied the log again. | The first call of such a task runs in the script. Later ones find its handler, as they do line by line. |
| A `QueueListener` was stopped after the loop, and got no task's records. | Nothing waited at `stop`. | It waits. |
| Records got the format or the stream of a later member. | Only `handle` and `close` took their turn. | `setFormatter` and `setStream` wait. Queueing the first crashed a script that went on to use `formatter`. |
| A `MemoryHandler`'s target, and a count that began as a class attribute, were read too early. | Only the handler's own attributes were watched. | So are its target's streams, and the data of the user's classes. |

**Test.** `tests/script/cases/logs.txt`.

**Cost.** That first call runs on the script's machine, alone, and again on a resume. Either setter in a loop makes it serial.

**Not fixed.** A handler's filter runs when a record's turn comes, so it sees the script's variables as they are then. Running filters in
the worker would break those that keep state, such as one that drops repeats.
