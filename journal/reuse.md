# Keeping results after a finish

**The problem.** A new plot title after a finished run repeated the whole ensemble. [Calls by content](calls-by-content.md)
already skipped unchanged calls on a resume, so the guess was that `--reuse` only had to leave the job unfinished.
That was right for values and wrong for nearly everything else.

## Where the results live

| Option | Verdict |
| --- | --- |
| A cache beside the jobs, keyed by fingerprint | Not built. It needs its own copies, repair and fencing, and a random task's readers need the ledger's order. |
| A new job that inherits the old one's packs | Not built. Nodes file packs by job id, and scratch paths and environment digests hold it. |
| **The same job, marked kept** | Chosen. Caretakers, `discard` and restarts work unchanged. |

The mark is one conditional write. The next claim notes the epoch from which the job's files count, so older journals
and receipts in the ledger are ignored, and a run starts from the folder as it is. A note appended before finishing
would have left a moment in which a crash loses the originals and keeps the job.

A job's title has its arguments, and `--members 26` is the commonest edit. Dropping the arguments from the name would
make an array of runs take each other over. So a run takes up a kept job of its script under that job's old name,
and the record has the latest title.

The cost is a ledger that only grows. Compacting it would break the digests by which nodes notice old records.
It is bounded crudely instead: past 64 MB and 1 kB a call, the job ends for good.

## What to store

Fusing never stores a value that stays in its unit, and lineage then reruns its producer and all of its readers.
Storing only what is slow to remake was the first idea. But times are unknown when the first units are formed, a random task
can't be remade at all, and users could not predict what will run. So everything gets one more reference, which fusing,
crews and freeing already respect. On 6 slots of a loaded machine, one run each:

| | Plain | `--reuse` | Again |
| --- | --- | --- | --- |
| 300,000 tiny tasks | 3.7 s | 3.7 s | 5.1 s |
| 180 steps of 50 ms on 8 MB states | 2.5 s, 0.2 GB | 3.7 s, 3.0 GB | 0.9 s |

Skipping tiny tasks is slower than running them. Over the limit, the largest outputs go first, so small results stay
and a new title still runs nothing. An embedded run first ended before its nodes had erased what it shed, and left 24 MB
under a limit of 9. It now waits for their reports.

One rule both bounds kept jobs and makes them give way: they may take no more than is still free.

## A run finds the last one's outputs

A call's description says whether its output's folder exists, what permissions the old file has, and what a `WriteDir`
holds. All three change once the job has run. A task that builds an executable would have rerun the whole ensemble.

| Option | Why not |
| --- | --- |
| Describe the folder as the first run found it, as a resume does | A changed call that writes fewer files must leave the old ones, and their reader must see them. |
| Try both descriptions' fingerprints | A changed `WriteDir` call then runs twice, the second time over its own output. |
| **Leave this *ground* out of the fingerprint, and record it** | Chosen. A record stands if the call finds what it found then, or exactly what that record left. |

This takes a `WriteDir` at its word only so far: a task gives the same again over its own output. A folder that also holds a
later task's file fails the test. Passing it would hide that file from a reader in between.

## Two things that only showed on real scripts

- `netcdf.py` reran 48 of 84 calls for a new title, because `TemporaryDirectory` has a random name. Leaving the name out of the
  fingerprint is wrong for a task that returns the path. A recurring name is wrong for a task that writes there undeclared, since
  `/tmp` is not watched. Recurring names inside one watched folder are right for both, and none rerun.
- An upgraded package, and a program rebuilt in the environment's `bin`, gave the old results in silence. Both now count as
  environment variables do. That is blunt: any upgrade reruns everything. Knowing which task used which would need the view to
  watch every import. A plain resume had the same hole, and now counts packages and the programs that the user's code names.
  It leaves out `/usr`: login machines differ there, and words such as `time` and `sort` are in every script.

The random test gives each value a digest of all that it came from, so a line-by-line twin says exactly which calls are new.
Forty days of seven runs found no wrong result. Seven of them reran a member whose temporary folder had changed places.
