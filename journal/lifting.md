# Operations on pending values

Most of this was taken out before it was released; see [why](bugs/operations-on-pending-values.md).

**Problem.** Any use of a pending value was a sync. So one `print(f(x))`, `total += f(x)` or
`a, b = f(x)` ran an ensemble's members one by one, at 6% of ideal on 16 slots. Of 29 loops over
independent members, each with one everyday idiom, 27 ran serially.

## Options

Prototypes, on those 29 loops and on 23 scripts written to get a wrong answer out of them:

| Design | Loops at 70% of ideal | Hard cases wrong / stopped |
| --- | --- | --- |
| Wait at every use | 2 | 0 / 0 |
| A forked scout runs ahead and starts tasks, with its tasks' system calls watched | 29 | 0 / 0 |
| The same, unwatched | Not run | 6 / 0 |
| Operations become tasks, with no rules | 12; 18 with renames and removals | 4 to 7 / 3 to 4 |
| **The same, with rules** | 20 | 1 / 0 |

The scout parallelises most, but is a second runtime, and ran up to 38 tasks that the script never
called beside 16 that it did. A fork paused the script for up to 146 ms, and hung it while another
thread was in OpenBLAS. Lifting has one idea, and gets snapshots, order, errors and resuming from tasks.

I also worked through a buffer of deferred operations that are submitted only when the next real
call comes, and are otherwise done in the script. It would save a round trip before a branch. But each
buffered operation needs a snapshot of its operands and a place in the output, which is what a task
is. I did not build it.

## Where the decision is made

The prototype rewrote every operator, item and attribute into a call. That would cost plain code 4 ns
on each load. Instead a stand-in's own special methods lift. They must not when compiled code calls
them, as in a sort, so each looks its caller's instruction up in the syntax tree, once for each place.
The same look-up says whether the script needs the answer on the spot (`if`, an index, `for`), where a
task would only add a trip. Only what a stand-in cannot see needs hooks: a library's object on the left
of an operator, f-strings and `assert`.

## Rules

1. **Nothing could catch it.** No `try` of the user's is on the stack, and no library's frame. I
   forgot that `hasattr` catches with no frame, so properties and special methods count too.
2. **Only data travels.** Other operands must be numbers, text, plain containers, or objects of NumPy,
   pandas, xarray and a few standard modules. A name that any class of the user's defines with an
   assignment in it is not lifted, since a future's class is unknown and a lazy cache would be refused
   as a write. Matrix products stay in the script: their bits depend on the number of threads.
3. **An allowance.** A lifted operation costs about a thousand plain ones, so `x = x * 0.99 + 1` a
   million times over would take a minute. Each real call earns 32, up to 4,096. Asking whether the value
   has arrived would be simpler, but the next call's fingerprint would then depend on timing.
4. **The wait is owed.** `print(record(1)["pr"]); os.remove("raw")` lost a file that the line-by-line
   run keeps. What cannot be undone first waits for lifted operations.
5. **Parts stay tied**, below.

## Second names

`tas = r["tas"]` is a copy on the cluster. The prototype lifted a part only from a temporary or into
a reader, which leaves `means.append(r["mean"])` serial. Here every part is lifted, and is tied to its whole by
weak references. If both are alive when either is synced or written, the whole is synced and the part is
taken from it again, as the line would have.

That still made `trace.append(state[0]); step(state)` wait at every step, for a number that cannot
change. So once a place's part has proved to be a number, its later ones are left untied. The price is
one kind of refusal, with the line and the fix: a line that first gives numbers and later a shared list,
which is then changed in place. Waiting always would refuse nothing, and would make that everyday loop serial.

Random programs (`tests/programs/lifted.py`) failed in 9 of their first 75 runs, and then in 4 of 125:

- Two views of one array outlived it, and nothing tied them. Parts that may overlap now pin their whole.
- `a -= b` on a part synced it, and then went on as if it were still pending.
- A synced future whose array a task had since written gave `grid[n]` as a copy. I first blamed the
  tracking of copies, and replaced it by taking parts again. That was not the cause, but is simpler to trust.
- `a[0] = x` made `x` the array's `float64`, since the part was taken again from an owner that converts.
  This was the only silently wrong answer.
- An assertion's message could be a future.

After those, 300 runs in 300 matched, with errors and kills among them.

## Rows of an open file

| Option | Verdict |
| --- | --- |
| Trap the file object | A CSV writer holds its bound `write`, and goes round the trap. |
| Point its descriptor at a spool, as for standard output | `tell`, `seek` and `fstat` would be silently wrong. |
| **Set attributes on the raw file** | Each layer calls the next by name, so every writer is queued, and every other use can wait. |

Only a file in a `with` statement is queued: `open(p, "w").write(x)` is closed by being dropped, and the
queue would keep it open. At the close, up to eight pieces become appending tasks, so a file for each
member stays parallel. More are fetched by the script, which is one wait for a whole table.

## Gains

32 members of 0.5 s on 16 slots, where 1 s is ideal and waiting takes 16 s. One run each, on a busy machine.

| Change | Loop | Seconds |
| --- | --- | --- |
| f-strings and `print` | A line for each member | 1.09 |
| `+=` | A running total of arrays | 1.30 |
| Unpacking | `low, high = pair(m)` | 1.06 |
| Items | `mean(record(m)["tas"])` | 1.13 |
| Attributes of written objects | `mean(model.tas)` | 1.17 |

Rows of a file, by themselves, took the calibration ensemble from 9% to 93% of achievable speed.

## Not lifted

- **Members that share a settings object.** The second member's call finds the object in the first one's
  pending write. Treating it as read is a guess that only a worker can check, after results built on it
  may have been printed, and the script may change it between calls, which is right today. It needs an
  object in several cells at once, in the part of Tessel where most wrong answers have been.
- **Rows of a data frame.** Each would be a task on the whole frame.
- **A branch on a result.** Only running ahead can pass that.
