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

A NaN in a cache is named after its entry as that is made. A process that has read it first puts that object into its own entry.
That alone merged NaNs across evictions, and between owners with equal attributes. So the job stops if two copies meet and the entry may have been made again.
It also stops for a NaN that cannot be replaced, as in a set, and for a property whose owner has changed.
NaNs inside libraries' objects are left out, or a small cache of datasets would be refused.

## Strings, tuples and dates

These were followed only if the user's text showed a pickle or `is`, and only in 256 parts. So a guess decided an answer.

| Option | Verdict |
| --- | --- |
| Merge all equal values as they are decoded | A pickle of `[label(245), label(245)]` was right, and would become wrong. |
| Mark values by reference counts, or as interned | Those depend on the collector and on what a worker has done. A remade result must have the same bytes. |
| Name what tasks make | Removed. A library's constant keeps its first name in an input that is handed on, and not in a stored one. |
| Notes in tickets | Nearly every call would need one, and they would still depend on where units end. |
| **The script swaps by content, and workers note the exceptions** | Chosen. Most results keep their bytes. |

The script keeps each call's constants, globals and arguments until its outputs are dropped, and puts them in place of equal copies.
A call with no inputs marks what only equals one. A call with inputs lists what its result has in common with them, by content, so
hand-on changes no byte. The script keeps one object for each such value and input.

A tuple that holds other objects is swapped after those have been joined, for one with the very same objects. Keeping it with its call
would keep their memory, so one table has them all, and lets each go soon after the script has. One with a finalizer goes at the next sync.

## `is` and `id`

Numbers are not followed, and a match by content can be wrong. So the user's `is`, `id` and `operator.is_` are checked as they run.
They refuse two equal values if such a value has travelled, and one object that was matched by content alone. That also refuses some
tests that were right, such as `results[0] is results[1]` for equal tuples that each call made.

To compare two calls of `id`, the check first kept each value, so finalizers ran late. Now it keeps a value only if that is at most
1 KiB and can have no finalizer. Of any other it has the address, a hash of the contents, and weak references to a tuple's objects.
A dead reference shows that the address was reused. Lists and dicts have none, so reuse of theirs is refused, unless no tuple with
those types was ever decoded. Letting go at the next sync would still be late, and a list that is harmless now may get a finalizer later.

A copy that is not kept frees its address while its original lives, so two values could get one `id`. Strings and tuples give way to
their originals. For other values that cannot be kept, `id` is refused at once.

The check is spliced into bytecode. Rewriting the source for workers would have changed fingerprints, and missed functions that have none.
Code with no gate, as at a plain prompt, is traced while a frame of it that has such a test runs (`script/ungated.py`).

## What is left

Pickles' bytes, where a call with inputs computes an equal of what it was given, is given two equals, or returns a new value twice.
Also libraries' constants, and the insides of their objects in futures. Past 65,536 live versions, all equals are merged.
The design calls this kind harmless, and leaves libraries' own constants. A model-run review accepted these on that ground, with no pair
(`computed_values_pickle_differently`).

## Cost

Naming NaNs: seconds, in three alternating runs on a busy machine.

| | Before | Now | Now, if the script uses `is` |
| --- | --- | --- | --- |
| 20,000 empty calls | 0.49, 0.39, 0.54 | 0.43, 0.31, 0.71 | 0.79, 0.74, 1.21 |
| A chain of 5,000 small dicts | 0.26, 0.40, 0.35 | 0.34, 0.33, 0.44 | 0.57, 0.53, 0.56 |
| 20 calls with a list of 10,000 distinct NaNs | 0.04, 0.05, 0.05 | 0.97, 0.77, 1.21 | 0.78, 1.14, 1.37 |

Such a list is no longer a table, so each call encodes and decodes its NaNs one by one. Arrays and `np.nan` cost nothing more.

Swapping: the script's CPU seconds, in only one run of each on an overloaded machine. Workers' time was not measured.

| | Before | Now |
| --- | --- | --- |
| 10,000 empty calls | 0.44 | 0.30 |
| A chain of 2,000 small dicts | 0.16 | 0.19 |
| 20 calls of 50 ms that return a dict | 0.029 | 0.023 |
| 5 calls that return their 10,000 strings | 0.024 | 0.138 |
| One result of 20,000 tuples | 0.08 | 0.19 |
