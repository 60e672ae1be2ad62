# Columns that a result shares with an argument

## The problem

`frame["a"]` and `frame.assign(...)` share memory with `frame` until either is written. A task's result has a copy. Frames cannot tell,
but an array from `.values` saw writes that pandas would have kept from it, or missed ones that it would have seen.

| Option | Verdict |
| --- | --- |
| Join the memory at each sync and in workers | Ordinary calls would run twice and in order. |
| Assume that a column stays shared once it has been | It was the rule, and is wrong once the result is dropped. |
| Refuse every write under a living array | It stops `x = f.a.values; f.loc[x > 3, "a"] = 0`. |
| **Follow who shares each block. Have pandas copy where that is sure, and refuse the other uses** | Chosen. |

pandas asks `has_reference` before each write in place, and Tessel answers too. It waits for calls only if an array of that block is
held, and only until the first write in place. After that the array is compared at the next print, call or sync.

## Wrong guesses

- Reference counts alone do not tell who holds a writable array. pandas' untracked blocks and Tessel's garbage hold some, which refused
  plain `.loc` writes. An array now also has to be read-only, handed out by pandas, or held when its frame was first lent.
- `to_numpy` does not go by way of `.values`, so a worker looks for read-only views.
- A view can be returned before any frame shares the column, so it is entered from the start.

[Addresses as numbers](limits/addresses-of-columns.md) are left.

## The cost

Seconds for 200,000 rows with a text column on two slots, before and after in turn, at a load of 100 on 32 cores.

| | Before | After |
| --- | --- | --- |
| 20 of `mean(assign(frame))` | 2.63, 2.53, 1.97 | 4.08, 3.88, 1.90 |
| 20 of `assign(frame)`, synced | 3.13, 2.62, 1.48 | 2.93, 3.32, 1.55 |
| 2,000 writes by `.at` to a result | 0.12, 0.18, 0.04 | 0.34, 0.71, 0.44 |
