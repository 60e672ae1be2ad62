# Modes that are not on the task's own parameters

Modellers put a mode on a dataclass's field, under a timing decorator, or on a task that another
task calls. Release 0.2.0 read only the task's signature. With a path, three members then all read
the last `forcing.txt`, with exit status 0. With an object, the run stopped on a "changed" argument.

## Why find them, once undeclared files are seen

When undeclared files began to be checked, all the path scripts came right with no more work. But a
stale read costs a second run, and a path that every member reuses puts the calls in order. And
objects have no such net.

| 64 members of 0.2 s, one `forcing.txt`, one history file, 32 slots; one run, loaded machine | Seconds |
| --- | --- |
| Fields with no modes, left to the check of undeclared files | 1.8, and three notices |
| Modes on the fields | 0.9 |

A call with such a field costs 109 µs, against 37 µs with a plain dataclass. Other tasks pay
nothing per call. A closure made anew for each call went from 255 to 272 µs.

## Fields

| Option | Verdict |
| --- | --- |
| Find them as the encoder walks | Sees globals too. But files are described before a call is encoded, and an object that a task is writing is not walked at all. |
| Copy the object, with the worker's path in the field | Needless since a path is the same text in a task. It would break identity. |
| **Walk the arguments whose annotation or first value leads to a mode** | Chosen. Each field becomes a hidden argument of the call, and the object travels as it is. |

The first guess was that a field's mode means what a parameter's does. It cannot: one `Config` goes
to `prepare`, `simulate` and `analyse`, and its `history: WriteFile` is written by only one of them.
Taken literally, the reader would find nothing. So each task gets what its text needs:

| The task's code | Gets |
| --- | --- |
| Never names the field | Nothing |
| Only reads the path | `ReadFile` |
| Is sure to write it before anything else | `WriteFile`, so the path is renamed |
| Anything else, such as a command line | `ReadWriteFile`; `ReadFile` if the field says so |

For the same reason `Write` and `Accumulate` on a field act as `ReadWrite`. The field's value is
written, so that jobs which share a settings object stay parallel. The whole object is written only
if the code gives the field another value, or if it is still pending.

## Decorators and nested tasks are one problem

Both pass an argument on. `script/declared/passed_on.py` binds a call symbolically, finds the callee
in the closure or the globals, takes its modes, and maps them back. That also mends wrappers that
add or drop an argument, where following `__wrapped__` put a mode on the wrong one.

An inherited mode is weakened when the outer code may do more: a `Write` behind an `if` becomes
`ReadWrite`. A path with other uses is left undeclared, since it may not be a path at all.

## `Write` arguments that are read

A blank is filled with a NaN, which `np.fmax` and `np.where` swallow. Watching reads needs an array
subclass, which changes what libraries do, or page faults, which cannot tell a read from a partial
write. So the text decides: code that evidently reads before it writes gets `ReadWrite`, and the
right result. What remains is compiled code. These two differ only inside the routine:

```python
def fill(out: Write[np.ndarray]):
    model.fill(out)  # out(i) = x(i)


def peak(out: Write[np.ndarray]):
    model.peak(out)  # if (.not. out(i) > x(i)) out(i) = x(i)
```

The second gives the same wrong result in every run. `--check` finds it by [trying the call](the-last-net.md) with other contents.

## A `try` around a loop of calls

This rule has been [replaced](handlers.md).

Waiting at each call is right, and makes every guarded ensemble serial, though most never fail.
Refusing every such catch would stop `except ValueError: answer = "rejected"`, which is right. So
the run stops only when a task has failed, the loop has run on, and the handler or the code after it
reads a variable that the loop changed (`script/overruns.py`).

## A check that returns its argument

`mean(validated(x))` passed `x` straight to `mean`, so a sync of the mean missed the check's
exception. Making `mean` read the check's result would move the data twice, and count as a use of a
copy that may be stale by then. So a helper task reduces that result to `None`, and `mean` reads that.
