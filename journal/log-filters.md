# A log filter reads the script's variables

A handler gets a task's record in its turn, when the script has gone on. Calls used to wait if the script's text seemed to change what
a filter reads. That missed thread-locals, helpers and `setattr`, and made such loops serial.

| Option | Verdict |
| --- | --- |
| Send filters and formatters with the call, and run them in the worker | The first plan. A filter that counts, or drops repeats, is right today, and would be refused for changing a global. |
| Wait whenever a filter can reach anything that may change | Any constant may be bound again, so nearly every custom formatter would make calls serial. |
| Swap the old values in while the handler runs | Records are replayed on any thread, and the script would see them. |
| **Copy what the filters can reach at each call, and run copies of them** | Chosen. Nothing waits. |

What a filter changes itself is in program order already. So it is written back, and from then on read from the script's own objects.
Left out: arrays and other libraries' objects that a filter reads are not copied, nor are the globals of a handler's own `emit`.

Captured warnings now take the ordered path from a plain stream handler too. Its other records still pass straight through.
