# How values are encoded

## Problem

A value's bytes serve three ends. They must give the same float results after a round trip, be the
same in every process (resume and lineage compare them), and be able to refill an existing object.

## Options

Times are the best of 60 batches on CPython 3.11 and NumPy 2.4, on a 32-core machine that was
heavily loaded by other work, so compare them only with each other.

| Encode / decode, µs | Own tree and `marshal` | `pickle` | `cloudpickle` (encode) |
| --- | --- | --- | --- |
| Dict of 5 atoms | 2.8 / 1.7 | 0.4 / 0.4 | 2.1 |
| Array of 10 floats | 0.8 / 1.2 | 4.3 / 2.8 | 10.0 |
| The script's dataclass, with an array | 5.1 / 3.9 | 6.1, class by name only | 102.5 |
| List of 1,000 floats | 25.7 / 15.9 | 8.8 / 16.0 | 10.7 |
| List of 1,000 small dicts | 560 / 243 | 62 / 102 | 63 |
| DataFrame, 2 by 2 | 74 / 76 | 27 / 38 | 61 |

Of 1,500 random views (strided, reversed, transposed, broadcast, unaligned), a sum or `tanh` gave
other bits for **449** after pickling, **172** after `copy("K")` and **none** after this codec.

## Choice

A walk in Python that builds a tree of atoms, which `marshal` version 2 writes. Pickle's C walk is
nine times as fast on many small containers, but it cannot sort sets, ignore the identity of equal
strings or decode into existing objects. Classes that say how to pickle them are still obeyed.

A version is a *group*: the written object, and each object inside it that the script also holds.
Matching inner objects by their path was the alternative, and was rejected without being built: it
is wrong for `s.old, s.new = s.new, s.old` and for `s.t = s.t + 1`.

## What went wrong

- The first version sent a lone array through the tree. A form of its own took the worker's cost for
  a stored chain of small arrays from 37 µs a task to 17.
- Filling a compiled object in place silently did nothing when its state is in its constructor's
  arguments (a `range` iterator, from Python 3.12). The result is now checked, and refused.
- A set is rebuilt in sorted order, so it may iterate differently. Copying its hash table would need
  CPython's private layout, and was not tried.
- Reference counts say which inner objects the script holds, and garbage raised them: about one
  resume in 20 submitted a different first call and ran everything after it again. Garbage is now
  collected first, within a budget. Listing every inner object would be exact, but a chain that
  rebinds an array would then store the old one too, at every link.
