# The collector, and the script's other threads

## Waits that depended on garbage

An unchanged script, killed after its last sync, ran 48 to 371 of its 10,000 done tasks again. Whether
a call waits depends on who else refers to what it writes, and a call that waited gives the next one
other arguments. Here the extra reference was Tessel's own: the collector's callback holds young
iterators and views until the next collection.

Letting go of those first would have cured that script. But the user's garbage does the same: a dead
cycle that holds an iterator, a bound method, a `__dict__`, a memory view or a buffer. Each of the
five made 0.2.0 run tasks again when only the collector's threshold differed.

Garbage only adds references, so a "no" is final and only a "yes" needs a second look.
`values/garbage.py` asks again after a sweep, a young collection and two full ones, with the collector
paused. The list of a written object's members already did something like it, and now shares the code.
A site that has had eight true answers always waits, which bounds the collections.

| CPU time of the script's thread; two runs each, in turn, on a loaded machine | 0.2.0 | Now |
| --- | --- | --- |
| A line's first write to an array or dict | 1 ms | 40 ms |
| First write to each of 5,000 objects | 120 µs | 120 µs |
| The same, arrays | 82 to 94 µs | 106 to 116 µs |

Later writes to the same object do not come this way.

To look for more, 555 scripts of the test tables each ran twice, with their calls recorded: once with
no collections, and once with a threshold of 5, a switch interval of 10 µs and a window of 1 MB. Their
calls differed in three. Two pass a temporary folder's name. One passes `longdouble`s, whose padding
is whatever the stack held, so such a call ran again on a resume; the padding now travels as zeros. One
more script was refused both times, but in one mode only after it had printed a stale value.

That is common: of the tables' scripts that are refused for a shared object, at least ten print a stale value
first, most of them in both modes. Only workers see sharing, and their reports count in program order. To
raise in time, every sync would have to wait for all earlier tasks, and a script that reads its own
object makes no sync at all. Raising when the reports happen to be in would let timing decide which line
fails. So such a run still prints, and then ends with the error.

A line searched the heap for a `.flat` or a `memoryview` only for an array with more references than it had
seen. Tessel's own references to dead views counted, so a sweep's timing decided, but five names for the
line's first array hid them just as well. A search at each first write would cost milliseconds in any script
with `axes.flat` in it. Now, in a script that mentions them, memory views are looked for among the young
objects at each first write, and `ndarray.flat` is a property that notes the array's owner.

## Races

Three million calls crashed in half of all runs. The thread that flushes batches removed dropped
versions from a table while a call copied it with `list(table.items())`. That looks atomic, but on
Python 3.11 it allocates, which starts a collection, whose callback was Python, which lets threads
switch. Copying with `dict.copy` passed 3 runs of 3, and would have left every other such line.

The rule now is that other threads touch only queues and objects with their own lock. Dropped versions
are queued, and the calling thread takes them when it starts a batch or needs them. Ten runs of ten
finished, in 87 to 118 s each on two slots.

Reading the callback showed two more races, neither seen in a run. On a background thread it could be
interrupted after its look at the young objects, so that an iterator made just then was never seen.
And it replaced a set that the calling thread was using. It is now compiled, runs no Python after its
look, and only adds to one set. I meant to delete the wrapper that saves a Ctrl-C from the collector,
but an audit hook can still run Python before the look.

The thread that receives the master's messages was read through too. Output, failures and the log of
copies have their own locks, and scratch files are parked only under the files' lock.
