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

No run gave a value, line or file whose truth differed from the oracle's. Bugs 5, 10, 12, 14 and 15
ran done tasks again, so with random tasks a resume could show other values, or stop. Bug 16 took
finished files away.

| | Fault | Cause | Fix |
| --- | --- | --- | --- |
| 1 | A correct run exits 1 with "the job has finished", 1 job in 4. | An append in flight was refused after the job's own end. | 6200605 |
| 2 | No resume with an empty `TESSEL_HOME` after a sync of an input file. | Originals were known only to a local journal. | 7cc4ccd |
| 3 | Producers ahead of a slow consumer wedge 48 MB disks. | Nothing counted outputs in flight. | aeaf82c, e349838; [copies.md](copies.md) has what is left |
| 4 | A script spins for ever with packages from `pip install --target`. | They were taken for the user's code. | 15d0644 |
| 5 | A resume in another folder runs every file task again. | The absolute directory was in fingerprints. | 3f08426 |
| 6 | After a power cut, a resume is refused. | A published file was renamed but not synced, and came back empty. | a08a068 |
| 7 | After a power cut, every resume crashes. | Runs of zeros in the journal. | a08a068 |
| 8 | Killing a starting template hangs its tasks and cores for ever. | The event loop stops polling a socket after a reset. | 41e4da0 |
| 9 | The master crashes. | A renamed attribute. | 94b53ba |
| 10 | About 1 resume in 20 runs done tasks again. | Reference counts, and so garbage, shaped a call's arguments. | 240bfcc, 2b1fa04; old garbage can still do it once collections pass their time budget |
| 11 | After a power cut, a resume is refused. | The log lost the line of a file set aside a second time. | a06fd3e |
| 12 | After a power cut, a `WriteDir` task and all after it run again. | The published folder and its log lines are not synced, so it is probably taken for the user's, and read. | Said to be fixed; **not confirmed** under real loss of power |
| 13 | With only old disks left, a resumed job waits for ever, with nothing running. | Unknown; lineage was remaking lost outputs. Seen once, at 1d0e70a, by `test_the_only_disks_left_are_old`; 8 later tries did not repeat it. | 1fb3f2a |
| 14 | After a power cut early in a resumed run, a `WriteDir` task and all after it run again. | The old journal was deleted before the new one's copy of its lines was synced. | 19290b0 |
| 15 | The same for a task that made its output's parent folder, if the script's watcher dies too. | Only the watcher noted that folder's state. | 19290b0 |
| 16 | A finished job's files become dangling links when an overtaken script wakes. | Setting a file aside was not fenced, and the journal that would put it back was gone. | c5c39e8 |
| 17 | Tasks become done with no copy left, so a job of random tasks stops for good. | Probably: a paused master wakes and records work whose holders have gone meanwhile. No caretaker repairs what is not in the ledger. | **open** |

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
traced. No round has yet been clean. Every violation traced in them came from the script's side.

## The second check

Someone else repeated the check after those fixes. No virtual machines could be had, so **no round with
real loss of power has been clean, and none has run since 1d0e70a**. Bugs 14 and 15 were found by reading
the fix for 12, and shown by `test_power.py`, which cuts the journal back to its synced length. It does
not model lost file content. My first probe kept its sizes in a variable, which changed the tasks'
fingerprints and so gave false re-runs.

All runs had `--gap 0.3 --lanes 4`. Two more, at 067d692, were stopped unjudged after 93 faults in all,
to make room for the runs with bug 16's fix.

| Commit | Heads | Seed | Faults | Jobs | Attempts | Seconds | Broken jobs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a03c617 | etcd, TLS | 21 | 120 | 40 | 60,499 | 216 | 0 |
| a03c617 | etcd, TLS | 31 | 260 | 78 | 117,991 | 431 | 0 |
| a03c617 | SQLite | 32 | 260 | 25 | 38,605 | 320 | 0 |
| 591eb9c | etcd, TLS | 41 | 260 | 71 | 107,808 | 424 | 0 |
| 591eb9c | SQLite | 42 | 260 | 45 | 69,683 | 354 | 1: bug 16 |
| c5c39e8 | etcd, TLS | 41 | 260 | 89 | 134,541 | 451 | 0 |
| c5c39e8 | SQLite | 42 | 260 | 94 | 142,445 | over 500 | 1: bug 17 |

In bug 17's job, the master was paused for about 11 s. One node was draining, and three others lost
their disks in turn, each when all that the ledger had was on two disks. The master woke and recorded
267 tasks, and the next audit found some of their pack's extents on no disk. They had been on two. The
cause is read from that timeline, and has not been reproduced.

Bug 16 needs a woken script to make a call before its master learns of the takeover, so a clean run says
little about it. `test_overtaken.py` forces that order. By reading, a successor in the same folder with
another `TESSEL_HOME` is still exposed: the old script's journal survives, so it sets files aside unfenced
until it stops and puts them back.

`test_limits.py` and `test_the_only_disks_left_are_old` ran three times each at 6ff100b, 591eb9c and
067d692. One failed, at 591eb9c: `Accumulate` updates filled the disks (bug 3). After e349838, the two
tests of small disks passed 15 times in 15.

**Three changes to the simulator's tests** were checked for lost strictness.

| Change | Finding |
| --- | --- |
| A version's old place is forgotten when its task is recorded anew. | Slightly looser, and rightly. It acted in 14 cases over 2,000 seeds, each a task that was not done or a program that was edited. Seed 14816 no longer reaches it. |
| A planted bug's complaint may come from any of 300 seeds. | Looser in form, but the named rule must still fire. Only one of the six bugs needs it, and that draws its complaint in 43 seeds of 60. The rarest draws it in 4 of 300. |
| `all_disks_old` | No rule is looser, but 24 seeds of 300 now destroy data, not 6, and those may run done tasks again. Its 40 seeds passed with bug 13's fix taken out. Of 1,000, only 440 failed, and it is now in the test. |
