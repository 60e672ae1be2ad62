# What is kept for undeclared files

## The problem

The promise check with `--undeclared` broke 11 of 21 jobs, with no fault needed: done tasks ran again, and
unrepeatable ones then stopped the job. It had two causes.

1. A task read, undeclared, a declared output that a later call had replaced. The script drops a version as it
   submits the next, long before anybody knows of that read.
2. A task that was taken back had an input from within its own unit, which was never stored. That fits the
   rerun of an `Accumulate` update, since updates are applied in fused chains. It was found by reading, and
   then reproduced with a plain chain; the original job was not traced.

Any task may open any path. So to be always ready, every version must be stored, and kept until retirement.
That undoes fusing, and holds a whole ensemble behind its first member.

## Options

| Option | Outcome |
| --- | --- |
| Keep everything until retirement | Not built as such, but see the first row under "Trust". |
| Keep replaced versions in the 1 GiB reserve | Not built. It can't keep what was never stored, and drops when it matters most. |
| Commit a unit only once the tasks beside it have run clean | Not built. Exact, but interleaved chains would wait for the slowest before anything is done. |
| Squash a unit in which a task first uses such a file | Not built. A snapshot every 100 steps would surely repeat work, to avoid a rare stale read. |
| Judge by the words in the code alone | Not built. Any library call may open a file. |
| **Keep everything for a line until it has earned trust** | Built. |

A replaced version is kept only while an untrusted task lies between its producer and its replacer, and does
not declare it. The main example has none, so it pays nothing. An input is kept only if its producer does not share
all of the reader's doubts, so a chain behind one doubted task keeps nothing. Neither is dropped when space is short.

## Trust

A line earns it with 256 calls, or 16 once the job stores 256 MiB. A stale read doubles that and starts the count
again. A line never earns it if a check of its reads needed a pending version, or if it declares no path and
has a replaced file's name in its code.

The hard case was 16 members of 100 steps of 1 to 2 ms, each step followed by a reader of one small fixed file.

| Rule | States | Seconds | Stored at the peak |
| --- | --- | --- | --- |
| Nothing kept | 8 MB | 2.8 | 0.8 GB |
| Calls count as they retire | 8 MB | 62 | 51 GB |
| Nothing kept | 4 MB | 1.9 | 0.35 GB |
| They count as they run, once the first has retired | 4 MB | 27 | 24 GB |
| Calls with no such use count at once, and the oldest task goes first | 4 MB | 3.4 | 2.5 GB |

The wrong guess was that the first calls retire at once. The scheduler prefers chains, and left the third task of
the job for 1.5 s. By then the disks were flooded, and commits took seconds. That race is narrower, and not gone:
three runs of half the length stored 2.0, 2.1 and 6.1 GB.

## Costs

Single runs in turn, on 8 slots of a loaded machine. Those marked * were made before the last two rules.

| Script | Seconds, before and after | MB stored at the peak |
| --- | --- | --- |
| The main example: 100,000 writes of one 29 kB path * | 25.2, 23.8 | 29, 33 |
| The same with 1,600 writes of 8 MB * | 4.0, 4.1 | 1,231, 432 (noise) |
| 10,000 writes of 29 kB, each followed by a task that uses no file * | 2.1, 2.1 | 3, 49 |
| The same, but it reads a fixed file | 2.7, 2.8 | 28, 71 |
| 20 interleaved chains of 500, a path each * | 1.4, 1.5 | 4, 52 |
| 16 such chains of 100, with 8 MB * | 2.1, 2.4 | 672, 1,160 |

## The promise check

All with `--heads 1 --undeclared`. Its judge was not changed.

| Seed | Faults | Jobs | Outcome |
| --- | --- | --- | --- |
| 25 | 30 | 12 | Clean |
| 25 | 60, twice | 24, 23 | Clean |
| 77 | 60 | not noted | One job met E |
| 78 | 60 | 21 | One met E. In another, lineage ran 9 done tasks again |
| 78, after 1ddbce7 | 60 | 21 | The same job met E |

Those 9 followed a false read: a worker opened a pack before its view passed over that folder, which 1ddbce7 fixed.
It shows the first limit below, since that function had used no file before.

E is the refusal of a run directory after the script's machine was lost; see [the promise check](promise-check.md). By reading,
and not confirmed: a receipt has the folder's checksum as last published, and the script has changed the folder since.

## What is left

- A trusted line that strays, or a function whose first undeclared use comes in the middle of a unit, can still
  need lineage. Nothing tells it from its well-behaved twin until that call has run.
- A version that a check has fetched is kept until the job ends, since a resume checks again.
- The judge accepts any revocation under `--undeclared`. It could demand that each revoked record be, or descend
  from, one whose ticket is tagged. The ledger has the tags, but the history would need each task's inputs and
  the failed attempts too. `one_attempt` already catches a revocation of anything that was seen.
