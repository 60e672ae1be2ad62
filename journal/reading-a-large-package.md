# Reading a large package

## Problem

A package of 1,000 functions, 18,000 lines and 2,000 mutable globals took 7.4 s to import and 14.3 s
for its first call. Plain Python takes 0.3 s. Sampling showed no single cause. The import was rewriting
and compiling. The first call was five analyses that each walked every syntax tree with `ast.walk`,
and matched every node against patterns: what a task may set, which fields it uses, whether it tests
identity, what is imported, and where functions are.

Figures are CPU time of the script's thread, on a machine under a load of 30 to 40.

## Changes

| Change | Why |
| --- | --- |
| Compiled code is kept in `TESSEL_HOME/code`, both rewritten and plain | A later import takes 0.17 s. The key is the text itself and the rewriter's own source, so neither times nor version numbers are trusted. A checksum covers the entry, so it needs no lock or rename |
| A walk by a table of fields, without operators and contexts | Two nodes in five are those |
| Imports and definitions are looked for only among statements | They cannot be in expressions |
| No collections while trees are built | They have no cycles |
| Names are resolved once for each word, and types are tested before patterns | A class pattern costs a call of `isinstance` |
| Lines that hand a task no function share what was foreseen | Each new line cost 1.9 s |

| Run side by side | Release 0.2.0 | Now, first run | Now, later runs |
| --- | --- | --- | --- |
| Import | 6.0 to 6.7 s | 3.0 s | 0.17 s |
| First call | 10.9 to 11.4 s | 4.4 s | 4.3 s |

The changes to the walks were not measured one by one.

## Three regressions found on the way

| What | Cause | Before | After |
| --- | --- | --- | --- |
| `np.zeros(3, "f4")` | Any text given to a library may be a path. NumPy's functions that take paths are now told by name | 9 to 15 µs | 0.3 µs |
| A line's first write to an array, with pandas loaded | Two full collections made a reference count sure, only to save looks that cost far less. A line now looks 512 times before it counts | 100 ms | 1.3 ms |
| `import tessel` loaded NumPy | One import in `sites.py`. The script could no longer set thread counts first. A test now guards it | Import 0.5 s | 0.22 s |

## Not solved

- The first call still parses every file and walks it several times. Keeping summaries of each file on
  disk would cure later runs, but the analyses would have to work on summaries, not trees.
- Each later call encodes all 2,000 globals, in 20 to 50 ms under load, as in 0.2.0. They are small, and each is in the call's
  bytes, which stored jobs know it by.
- A one-task script still takes a tenth longer than with 0.2.0, or more under load. It imports 256 of
  Tessel's modules, where that imported 169.
- The script's `os.stat` takes about 20 µs where 0.2.0 took 10, and `open` 25 where it took 15. Each finds
  its calling line twice: for undeclared files, and for second runs.
