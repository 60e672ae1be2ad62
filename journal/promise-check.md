# The promise check

## The problem

The simulator drives the decision logic, but not processes, sockets, file systems, etcd or the script's
side. The promises had to be checked on the real thing, by someone who had written none of it.
`tests/promises/README.md` lists the promises and the rule for each.

## Choices

**Tasks differ on every attempt.** With deterministic tasks, a re-run of a done task or a mix of two
attempts gives the right answer and goes unseen. Each output carries a truth, compared with the oracle,
and a nonce, traced through logged inputs. Bugs 5 and 10 below gave the right answer in deterministic
jobs, and showed there only as tasks done twice in the ledger.

**"No done task runs again" uses no clock.** The first idea was that no attempt may start after the
ledger has its task. That is false: a paused node may start a queued unit much later, harmlessly. The
rule is instead that no task is in the ledger twice, and that no later run attempts a task whose visible
attempt came from an earlier one. It also needs no map from calls to task numbers.

**Disks are read directly.** Before each loss of a disk, the driver checksums every live extent on
every disk. Lost disks are kept for a while and counted, because a unit that was on two disks may reach
the ledger just after one of them has gone. The same audit keeps faults within the failure model, and
proves that repair ends.

**Partitions are routing rules in private namespaces**, one for each member. A `blackhole` rule on the
router drops packets silently and in one direction, with no firewall, and cannot touch the host.

**The judge is tested.** It catches 21 doctored histories. Two bugs planted in a copy of the source
were caught on real processes too: a partner that acknowledges without storing, and a resume that
forgets one task in 50.

## Wrong guesses

- The first runs showed every task running again on each resume. The system was right: the tasks' code
  named an environment variable that held the run's number.
- `random.choice(futures)` syncs the whole list, so the first script was nearly serial and few faults
  met work in flight: about 1% of attempts were repeats. With plain indexing it is up to 10%, and
  bug 10 appeared within a minute.
- `skipped` in the report leaves out the tasks that apply `Accumulate` updates, by an estimate, so
  that rule is a bound. The exact check is the ledger's.

## What it found

No run gave a value, line or file whose truth differed from the oracle's. Bugs 5, 10 and 12 ran done
tasks again, so with random tasks a resume could show other values, or stop.

| | Fault | Cause | Fix |
| --- | --- | --- | --- |
| 1 | A correct run exits 1 with "the job has finished", 1 job in 4. | An append in flight was refused after the job's own end. | 6200605 |
| 2 | No resume with an empty `TESSEL_HOME` after a sync of an input file. | Originals were known only to a local journal. | 7cc4ccd |
| 3 | Producers ahead of a slow consumer wedge 48 MB disks. | Nothing counted outputs in flight. | aeaf82c; **open** for `Accumulate` logs |
| 4 | A script spins for ever with packages from `pip install --target`. | They were taken for the user's code. | 15d0644 |
| 5 | A resume in another folder runs every file task again. | The absolute directory was in fingerprints. | 3f08426 |
| 6 | After a power cut, a resume is refused. | A published file was renamed but not synced, and came back empty. | a08a068 |
| 7 | After a power cut, every resume crashes. | Runs of zeros in the journal. | a08a068 |
| 8 | Killing a starting template hangs its tasks and cores for ever. | The event loop stops polling a socket after a reset. | 41e4da0 |
| 9 | The master crashes. | A renamed attribute. | 94b53ba |
| 10 | About 1 resume in 20 runs done tasks again. | Reference counts, and so garbage, shaped a call's arguments. | 240bfcc, 2b1fa04; old garbage can still do it once collections pass their time budget |
| 11 | After a power cut, a resume is refused. | The log lost the line of a file set aside a second time. | a06fd3e |
| 12 | After a power cut, a `WriteDir` task and all after it run again. | The published folder and its log lines are not synced, so it is probably taken for the user's, and read. | **open** |
| 13 | With only old disks left, a resumed job waits for ever, with nothing running. | Unknown; lineage was remaking lost outputs. Seen once, at 1d0e70a, by `test_the_only_disks_left_are_old`; 8 later tries did not repeat it. | **open** |

Bugs 6, 7, 11 and 12 showed only under real loss of power.

## Counts

On one machine. Earlier runs, which found the bugs above, had over 1,500 more faults.

| Commit | Options | Faults | Jobs | Runs | Attempts | Extents audited | Seconds | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 56e2b24 | `--gap 0.3 --lanes 4` (etcd, TLS) | 500 | 71 | 198 | 108,370 | 57,438 | 815 | 0 |
| 56e2b24 | `--seed 5 --heads 1 --nodes 4 --longest 2 --gap 0.3` | 500 | 21 | 146 | 32,912 | 98,715 | 377 | 0 |
| ef7c0c5 | `--seed 7 --heads 1 --nodes 5 --users 1 --calls 20000 --longest 6 --gap 1` | 150 | 1 | 37 | 20,413 | 34,357 | 272 | 0 |

The short check, with the doctored histories, takes 52 s on two cores.

On virtual machines: three heads with etcd and TLS, one machine for the scripts, and the rest nodes.
Rounds 1, 3 and 4 had one seeded plan of 38 faults: 18 losses of power (of one node or head, of all
nodes, all heads, the scripts' machine, or everything), 17 partitions and 3 pauses. Round 2 destroyed
three nodes and a head, replaced the head, and had 4 losses of power, 2 partitions, a lossy link and a
slow disk; it left out moves to another folder, because bug 5 was open.

| Round | Commit | Machines | Faults of scripts | Jobs | Attempts | Broken jobs |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 6200605 | 14 | 56 | 15 | 12,670 | most: bugs 5, 6 and 7 |
| 2 | 20439e5 | 14 | 48 | 63 | 90,733 | 1: bug 10 |
| 3 | 56e2b24 | 11 | 53 | 46 | 65,902 | 4: bug 11; 1: bug 12 |
| 4 | 1d0e70a | 11 | 77 | 65 | 97,918 | 3: bug 12 |

In round 4 the logs were gathered while one job was still running, so 322 of its attempts could not be
traced. No round has yet been clean. Every violation traced came from the script's side, none from nodes
or heads.
