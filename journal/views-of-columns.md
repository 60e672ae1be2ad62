# Views of a frame's columns

## The problem

A task's `frame["depth"].values` stayed a copy even after a sync, and missed later writes to the frame.

| Option | Verdict |
| --- | --- |
| Follow every array inside pandas' objects | Frames share memory until one is written, so ordinary scripts would be refused, or run in order. |
| Never join, and refuse a later write | That would stop a loop that prints a view and then writes the frame. |
| **Follow a column only into arrays that are in no frame** | Chosen. |

A worker also reports that a frame in an output shares what it read. pandas then copies before a write, so views of that memory stay copies.
If a sync has joined one already, a write is refused.

## Wrong guesses

- At first every view was joined, and a write was refused if a result's frame shared the memory. A script that had been right then printed a wrong value before its refusal.
- Reference counts cannot say at a call whether a column has a view in use, since the encoder holds some. Each joined view now has a weak reference.

## The cost

Seconds with a frame of 8 MB on two slots, before and after in turn, on a very busy machine.

| | Before | After |
| --- | --- | --- |
| 100 means of a column | 3.29, 2.38, 4.20 | 3.73, 3.14, 3.57 |
| 30 of `mean(assign(frame))` | 1.80, 2.14, 4.03 | 2.72, 1.82, 3.65 |

## Not solved then

pandas' own count of the frames that share a block is not joined, by a sync or in a worker. Arrow columns hold no NumPy array, and are not followed.
[Shared columns](shared-columns.md) takes up both, and replaces the report of a frame's share.
