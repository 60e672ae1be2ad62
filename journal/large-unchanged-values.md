# Large values that have not changed

## The problem

A task may only read its arguments and globals, and a worker checks that by encoding them before and after. The script encodes them at each call,
since any line may have changed them. Three ordinary scripts, now in `bench/calls/large`, showed what that costs. Each makes 400 calls of 50 ms.

| Script | What each call gets | The script, ms a call | A worker, ms a task |
| --- | --- | --- | --- |
| `lookup` | A global dict of 20,000 records | 26 | 88: 29 to decode, 40 to encode twice, 6 to free |
| `records` | 100,000 records, through `tessel.put` | Nothing | 150 |
| `frame` | A frame with a text column of 500,000 rows | 40 | 52 |

These are from profiles on a busy machine.

## What was done

| Change | Gain by itself |
| --- | --- |
| `values/_contents.c` keeps the items of all the containers, and compares addresses. A dict with the same version is not read | `records`: the check from 130 ms to 1.7 |
| Counts of references are taken and compared in C | `records`: 13 ms to 1.5 |
| A worker keeps a decoded argument of plain containers, if the task has neither changed it nor kept a part | `lookup`: 35 ms to 0.3 |
| Arrow's buffers are not put to the test of whole pickles. No two have one address, so that test never remembered one | `frame`: 17 ms of the script's and 30 of a worker's |
| A large text buffer that is only read travels as an array, and not as `bytes` inside the tree | `frame`: the script's other 23 ms to 6 |

To compare addresses is exact only while the old items are alive, or a new number could get the address of the one that it replaced. A hash of values
needs no such care, but takes three times as long, and must know every class. So the items are kept. A difference only leads to the full comparison,
as before, so a task that puts an equal value back is not refused.

The short way is for values whose objects are all dicts, lists, sets, arrays and the user's plain objects. A library's object inside sends the whole
value the old way: its inner objects cannot be encoded by themselves.

Text buffers go as arrays only on their way to a task. In a result, or in a numeric column, a view of one would look like a view of an argument.

## Calls with files

After each, a worker listed its open files by name, and each folder of its private tree. In C (`worker/files/_counts.c`), and with names only if a file is open at all,
a call that writes one small file costs 516 and 578 µs where it cost 644 and 679, in turn on a busy machine. The rest is spread over some 200 Python calls. To halve it
would take a second, plain path for small files beside the general one.

## Not done

- **The script still encodes `lookup`'s dict at each call**, at about 14 ms on a quiet machine. Encoding is a third of that. The rest is six other passes
  over the 20,000 objects, for their strings and their copies. Keeping the encoding would about halve it. To do better, a table of records must be
  one thing to `objects/sharing` too. `tessel.put` avoids all of it. Its 400 calls take 2.7 times their control's time, while `records` takes 1.4 and `frame` 1.3.
- **N calls that each take the same N futures** still make N² inputs. The script could gather them in a task of its own. But a member that is also
  passed by itself would then meet its own copy, as in `update(members[m], members)`, and scripts that are right today could be refused.

## Later: five scripts beside their controls

These are single runs on two nodes of eight slots and four cores. The target is 1.5 times the control.

| Script | Seconds | Its control | Ratio |
| --- | --- | --- | --- |
| `lookup` | 6.7 | 2.5 | 2.7 |
| `records` | 3.7 | 2.5 | 1.5 |
| `frame` | 4.5 | 3.3 | 1.3 |
| `everyone` | 9.6 | 4.8 | 2.0 |
| 3,000 samples with a folder and two small files each, against passing values | 11.4 | 1.5 | 7.7 |

`everyone` took 15.7 s once [inputs were decoded in bulk](no-tail.md#later-inputs-in-bulk). Since then a worker keeps the last many atoms that came in a message, for as long as
the bytes are equal, and the script no longer builds a tuple for each input of each call. It still has N² edges. The script's walk asks Python about each future, and the master copies each value into each unit.
