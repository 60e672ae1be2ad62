# What a call costs the script

## Problem

The script's one thread limits the whole system. On the benchmark machine a call with a state object,
a small dict and a path took 46 µs against a goal of 15, and `submit` gave 38,000 calls a second
against 100,000.

## How it was measured

Short bursts misled: the best of 40 runs of 150 calls gave 12.7 µs for that call, on a newer
processor and with no cluster at work. The development machine was shared, so the same loop varied
twofold. Callgrind's count of instructions over 1,000 calls of a real script mostly repeats within 5%
(a background thread's turn can add 25%), and was used for every decision. The benchmark machine
runs about 4,000 of those instructions in a microsecond. Its CPython is built without profile
guidance, and there one call of a built-in costs 300 to 1,000 instructions. `py-spy` gave the shares
within a process. `cProfile` was no use: it makes small functions look dear.

Thousands of instructions for a call in `call-cost`, with the workload's own wrappers: at the start,
after the first round of changes below, and after the second.

| Arguments | Before | First | Second | Arguments | Before | First | Second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 66 | 30 | 26 | `Write` array | 271 | 70 | 67 |
| Small dict | 103 | 74 | 62 | `ReadWrite` object | 101 | 57 | 47 |
| Array of 800 bytes | 127 | 89 | 74 | `ReadWrite` view | 252 | 106 | 88 |
| Array of 8 MB | 186 | 111 | 103 | `Accumulate` | 151 | 95 | 77 |
| Dataclass | 161 | 140 | 100 | `WriteFile` | 113 | 73 | 50 |
| Ten futures | 220 | 146 | 110 | State object, dict and path | 158 | 110 | 85 |

"Before" lacks the sampling of each mutable argument that `results-that-alias-arguments.md`
describes. That came in meanwhile, and took the last row from 126 to 176 at the time. Under callgrind
batches are small, which adds about 3 to each figure.

## What was changed

Python still decides everything. The C modules are mechanisms, and all but `_marshal.c` replace
their Python forms.

| Change | Why |
| --- | --- |
| One `Guard` type for code, process state, library options and generators | Three kinds of Python closure did this, one by reading memory through `ctypes` |
| `getcwd` and `lseek` keep the GIL | Each call used to offer the GIL twice, and a hand-over takes longer than either |
| The encoder's inner loop is in C | The separate Python path for flat calls could go, and other values and workers gain too |
| Small trees are marshalled on the stack | `marshal` spent much of its time on an audit event and on growing its buffer |
| An audit filter in C, and frames without audit events | An event costs about 1,000 instructions, even with the filter |
| Futures are made and freed in C, and hidden from the collector while pending | Every call pays for one |
| `Write` arrays take the short way | They were planned afresh at each call |
| The alias log is skipped in chunks while nothing is shared | Decoding it took 1 µs a call on the link's thread |
| The master's columns are a C type, and a resumed batch is compared at once | Taking in a chained call went from 23,000 instructions to 14,000, and skipping one from 29,000 to 13,000 |
| A sync searches each batch of results as it arrives | 300,000 small tuples went from 15 µs each to 7, and from 168 MB to 75 |
| An embedded node starts its workers' template before its own imports | The two used to load one after the other |

The second round decides once what a calling line's calls share.

| Change | Why |
| --- | --- |
| Each line gets a closure, with its task, site and shape looked up | Four layers of methods passed the same six values down. On 3.11, calling a function that an attribute holds also costs a full lookup |
| A *light* call (atoms, flat containers, versions) skips the steps for arrays, definitions and blobs | The same walker makes the same bytes, and gives up at the first object that needs a handler |
| A description of paths is used again under a `Guard` | `describe` still makes each one, so its rules are written once. A line must pass the paths twice first, since most paths never recur |
| The gate's tests for "nothing to do" are C wrappers around its Python functions | The workload's two small functions entered the gate six times a call |
| The stack is searched for a `try` in C | Python still says what is around each place |
| Plain lists, dicts and tuples are not offered to `refer`, and a large argument is marshalled once | With the alias log's one pass, a list of 5,000 small dicts went from 9 ms a call to under 2 |
| Results that are tuples or NumPy numbers are decoded in bulk | 34,000 instructions each became 16,000 |

On an idle 32-core AMD EPYC virtual machine, alternately, as worst / median / best of three:

| Measure | First round | Second round | Goal |
| --- | --- | --- | --- |
| State object, dict and path, µs | 40.8 / 30.9 / 28.1 | 25.1 / 22.3 / 18.4 | 15 |
| `submit`, thousand calls/s | 87 / 93 / 105 | 96 / 98 / 106 | 100 |
| `flat`, thousand done/s | 110 / 120 / 121 | 113 / 121 / 123 | 100 |
| `resume`, s | Not run | 31.1 / 31.1 / 30.6 | 60 |
| `roundtrip` p50, ms | 4.3 / 3.9 / 3.1 | 3.6 / 3.5 / 3.1 | 3 |

Only the first row's gain is larger than the spread.

## Options that lost

| Option | Why not |
| --- | --- |
| Compiling the call path with mypyc or Cython | Not built. That code counts references and walks frames, and a stale build would hide edits to its source |
| Replaying the last call of a line in C, under a guard | Not built. It would repeat the rules for renaming, files and aliases in a second language |
| A template of a line's bytes, with holes for its arguments | Not built. It would save about 5,000 instructions, and be a second writer of the call's format |
| Renaming once for a run of calls on the same objects | Not built. Two lines in one loop end every run, and each reader of a version would have to flush it |
| Moving a line's Python tests into its `Guard` | Not built. A test of an attribute costs Python about 60 instructions, and a nested guard about 400 |
| MessagePack for the alias log | It turns tuples into lists, which NumPy's array interface refuses |
| Hearing of `chdir` from the audit hook, in place of `getcwd` | It would miss compiled code that changes directory |
| Mapping the output spool, in place of `lseek` | A mapping cannot tell a printed zero byte from the file's end |
| Comparing a class's dict with a copy | `1 == 1.0 == True` |
| `gc.freeze()` at exit, which took the interpreter's exit from 0.10 s to 0.02 s | A file that only a cycle holds would never be flushed |

An earlier verdict, that an audit hook in C would gain little, was wrong. It timed a built-in given
to `sys.addaudithook`, which still makes a string and looks up an attribute for each event.

## Not solved

15 µs is about 60,000 instructions, and the call with a state object, a dict and a path takes
85,000. They are 1,050 bytecodes in 18 Python functions, of which the alias log and the dict's sample
are 390. In C, in thousands: the guards 7, walking and marshalling 9, the two locks 3, frames 3 and
compressing the alias log 3. Estimates for shaving each of these added up to 15,000, so the goal needs
the renaming and the alias log in C. In `submit` the master was 94% busy beside the script's 98%.

The first write to an array costs 3,300 bytecodes in 110 functions, and a view 4,600, for the cell,
region and trap. Reading arrays' fields in C took a tenth off a view's, and nothing measurable off
an array's.

In `roundtrip` the script's process has about 13% of the trip. Nothing there was changed.
