# Immutable values that are one object line by line

With `MISSING = float("nan")`, `data.count(MISSING)` gave 0 in a task and 1 line by line: containers compare by identity first, and
each decoding made a new NaN. Strings, tuples and dates split in the same way, which shows only in `is`, `id` and a pickle's bytes.

## NaNs

| Option | Verdict |
| --- | --- |
| Make all NaNs one | `len(set(results))` was right, and would become wrong. |
| Number them, as mutable objects are | Each would be kept, reviewed and healed, and a column has thousands. Not built. |
| A memo in one encoding, and references to arguments | Misses a task that gets a result and the NaN that went into it. |
| Random names | Every task that returns a NaN would be unrepeatable. |
| **Names that are the same in every run** | Chosen. A worker uses the call's fingerprint, which now travels with the call. |

The script names a NaN by a checksum of the arguments that first hold it. A plain count would shift every later fingerprint when a call
is inserted, and most netCDF datasets hold a NaN as their fill value. Equal arguments are still counted.

An output that is handed on is not encoded. At first the call that stored it named its NaNs, so a chain of 600 steps that was made again,
in other units, "gave a different result". Such outputs are now searched within 2% of the time. That mends a small state, and not a
growing list (`remade_chain_renames_nans`).

## Strings, tuples and dates

If the user's code pickles or uses `is`, a call marks those that it holds twice or that are globals. A result marks those that came
from the call, and names those that the task made.

That is not done for all scripts. The search is in Python, and about doubles the cost of a short call. A memo in `_marshal.c` would be cheap,
but `marshal`'s references count from the start of the stream, and tables are spliced into streams. Worse, a task's own literal *is* the one
in an input that was handed on, and is not in one that was stored. So the bytes of nearly any chain of dicts would depend on where units end.
A complete rule has to make decoded literals the code's own first.

So `equal_strings_pickle_differently` stays, and is no proven limit. The language lets equal immutable values be merged. It does not let one
be split, and a worker could see that.

## Cost

Seconds, in three alternating runs on a busy machine.

| | Before | Now | Now, if the script uses `is` |
| --- | --- | --- | --- |
| 20,000 empty calls | 0.49, 0.39, 0.54 | 0.43, 0.31, 0.71 | 0.79, 0.74, 1.21 |
| A chain of 5,000 small dicts | 0.26, 0.40, 0.35 | 0.34, 0.33, 0.44 | 0.57, 0.53, 0.56 |
| 20 calls with a list of 10,000 distinct NaNs | 0.04, 0.05, 0.05 | 0.97, 0.77, 1.21 | 0.78, 1.14, 1.37 |

Such a list is no longer a table, so each call encodes and decodes its NaNs one by one. Arrays and `np.nan` cost nothing more.
