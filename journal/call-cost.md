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

Thousands of instructions for a call in `call-cost`, with the workload's own wrappers:

| Arguments | Before | Now | Arguments | Before | Now |
| --- | --- | --- | --- | --- | --- |
| None | 66 | 32 | `Write` array | 271 | 81 |
| Small dict | 103 | 74 | `ReadWrite` object | 101 | 58 |
| Array of 800 bytes | 127 | 94 | `ReadWrite` view | 252 | 104 |
| Array of 8 MB | 186 | 112 | `Accumulate` | 151 | 80 |
| Dataclass | 161 | 147 | `WriteFile` | 113 | 73 |
| Ten futures | 220 | 149 | State object, dict and path | 158 | 110 |

"Before" lacks the sampling of each mutable argument that `results-that-alias-arguments.md`
describes. That came in meanwhile, and took the last row from 126 to 176 at the time.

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

## Options that lost

| Option | Why not |
| --- | --- |
| Compiling the call path with mypyc or Cython | Not built. That code counts references and walks frames, and a stale build would hide edits to its source |
| Replaying the last call of a line in C, under a guard | Not built. It would repeat the rules for renaming, files and aliases in a second language |
| MessagePack for the alias log | It turns tuples into lists, which NumPy's array interface refuses |
| Hearing of `chdir` from the audit hook, in place of `getcwd` | It would miss compiled code that changes directory |
| Mapping the output spool, in place of `lseek` | A mapping cannot tell a printed zero byte from the file's end |
| Comparing a class's dict with a copy | `1 == 1.0 == True` |
| `gc.freeze()` at exit, which took the interpreter's exit from 0.10 s to 0.02 s | A file that only a cycle holds would never be flushed |

An earlier verdict, that an audit hook in C would gain little, was wrong. It timed a built-in given
to `sys.addaudithook`, which still makes a string and looks up an attribute for each event.

## Not solved

15 µs is about 60,000 instructions, and the call with a state object, a dict and a path takes
110,000. No part is large. Timed alone, in thousands: describing the path 14, entering its write 11,
the alias log and the dict's sample about 20, encoding 11, the guards 10, and the workload's two
wrapper functions with their gates about 19. The rest is the Python between those.

A mutable argument is walked twice, once to encode it and once to sample it, so a dataclass gained
little, and a list of 5,000 small dicts takes 9 ms a call.

The first write to an array or view costs over 4,000 bytecodes in 150 functions, and 3 kB, for its
cell, region and trap.
