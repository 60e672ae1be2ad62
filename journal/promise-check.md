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

**The judge is tested.** It catches 22 doctored histories. Two bugs planted in a copy of the source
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

No run gave a value, line or file whose truth differed from the oracle's. Bugs 5, 10, 12, 14, 15, 18
and 20 ran done tasks again, so with random tasks a resume could show other values, or stop. Bug 16 took
finished files away, and bug 22 printed lines twice.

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
| 12 | After a power cut, a `WriteDir` task and all after it run again. | The published folder and its log lines are not synced, so it is probably taken for the user's, and read. | Fixed by 1425837; confirmed on loop devices, not on real machines |
| 13 | With only old disks left, a resumed job waits for ever, with nothing running. | Unknown; lineage was remaking lost outputs. Seen once, at 1d0e70a, by `test_the_only_disks_left_are_old`; 8 later tries did not repeat it. | 1fb3f2a |
| 14 | After a power cut early in a resumed run, a `WriteDir` task and all after it run again. | The old journal was deleted before the new one's copy of its lines was synced. | 19290b0 |
| 15 | The same for a task that made its output's parent folder, if the script's watcher dies too. | Only the watcher noted that folder's state. | 19290b0 |
| 16 | A finished job's files become dangling links when an overtaken script wakes. | Setting a file aside was not fenced, and the journal that would put it back was gone. | c5c39e8, c559716 |
| 17 | Tasks become done with no copy left, so a job of random tasks stops for good. | Probably: a paused master wakes and records work whose holders have gone meanwhile. No caretaker repairs what is not in the ledger. | 2aead1f |
| 18 | A resume in the same folder with another `TESSEL_HOME` runs a `WriteDir` task, and all after it, again. | Only the lost home's journal knew that the job had made the folder. | 4a7893b |
| 19 | Such a resume is refused for ever. | An input that had been published once was a placeholder, which no receipt named. | 4a7893b |
| 20 | A job with `Accumulate` that began on 1425837 does not resume from 619c9c8 on. | The code of Tessel's own `replay` is in its tasks' fingerprints. | Fixed by 5a418ef |
| 21 | A job that fills small disks stops another job that stores almost nothing. | Not every write was held to the disk's limits. | e6d3617 |
| 22 | A task's lines are printed twice, from two attempts, and the run exits 0. | A worker kept the text of an attempt whose output found no room, and gave it to its next task. | b7a1a35 |
| 23 | A full disk fails a task, and so the job. | A task's own write to its `WriteFile` counted as its error, if there was room to report that. | b7a1a35 |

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
traced. None of these rounds was clean. Every violation traced in them came from the script's side.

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

## The third check

Again no virtual machines could be had, so **no round on real machines has been clean, and none has run
since 1d0e70a**. Power cuts were instead made on one machine, with real file systems.

**How.** Each member and each job has an ext4 or XFS image on a loop device. A cut kills the machine's
processes and shuts the file system down, so the kernel's own page cache and log replay decide what is
lost. Some files are written back first, at random, and ext4 is mounted with `noauto_da_alloc`, so that a
rename saves no data. It does not tear blocks, and all machines share one kernel and clock.

**It finds what real machines found.** At 1d0e70a, 60 cuts of scripts' machines broke 8 jobs of 16, all
with bug 12's symptom. Round 4 had broken 3 of 65 on that commit. With the nodes' `fdatasync` taken out,
6 cuts of everything broke 4 jobs of 4.

**The gap in the earlier checks** was that a new home always came with a new folder. A shared folder with
a lost home, which is the usual case on a cluster, showed bugs 18 and 19 within 90 s. Also new: `cancel`,
SIGTERM, slow nodes, a return to an earlier home, rings of coupled tasks, and a cut after each job's end.

Every run is listed. The long ones had `--gap 0.3 --lanes 4`, on a machine with a load of 40 to 110 on
32 cores. A seed draws other faults than before, as there are more kinds, but for seed 42's run.

| Commit | Heads | Seed | File system | Kinds of fault | Faults (cuts) | Jobs | Attempts | Broken jobs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1425837 | etcd | 101 | ext4 | cuts, kills, moves | 40 (27) | 6 | 9,429 | 0 |
| 1425837 | SQLite | 102 | XFS | cuts, kills | 40 (31) | 6 | 9,245 | 0 |
| debaa06 | SQLite | 42 | | the second check's | 260 | 27 | 41,591 | 0 |
| debaa06 | SQLite | 105 | ext4 | mostly scripts' | 100 (25) | 15 | 21,382 | 6: bug 18; 2: bug 19 |
| aecd937 | etcd | 51 | | all; stopped once the fix came | 399 | 88 | 127,045 | 5: bug 18; 1: bug 19; 3 left unfinished |
| cfc731d | etcd | 52 | XFS | all that keep the home | 300 (48) | 42 | 64,338 | 0 |
| e1addfd | SQLite | 105 | ext4 | scripts' | 200 (59) | 22 | 34,432 | 0 |
| e1addfd | etcd | 53 | | all | 500 | 96 | 150,482 | 0 |
| dd67f0a | etcd | 54 | ext4 | all | 500 (80) | 84 | 130,132 | 0 |
| 540fe15 | SQLite | 55 | ext4 | all | 300 (44) | 8 | 26,118 | 0 |
| 50569be | SQLite | 56 | | all, with `--rings` | 250 | 22 | 149,490 | 0 |
| 459d0b0 | etcd | 57 | XFS | all | 500 (73) | 84 | 135,226 | 0 |
| 9c272e4 | SQLite | 58 | ext4 | mostly disks' | 60 (13) | 8 | 12,188 | 0 |

The runs of seeds 55 and 56 had one line added to count crews. Crews were given 3,446 tasks in
the first, which is why `--rings` was added, and 52,087 in the second.

`laptop.py` ran 15 seeds on each file system at 0f6edab, 150 cuts in all, with none broken. The mode for
other machines was rehearsed in seven namespaces, with kills for cuts, at dd3c206 and db050b7: 29 jobs,
none broken.

Bug 20 came from killing four embedded jobs on 1425837 and resuming them on a later commit. All four
resumed at 01e6c73, dd67f0a and 5a418ef, and none at 619c9c8 or 5f53d42. No test in the suite caught it.

**Changed tests** were checked for lost strictness.

| Change | Finding |
| --- | --- |
| The simulator counts a copy as believed only until its loss is noticed. | Stricter: the new rule implies the old. |
| "Done before its input" is judged after each batch, not each unit. | Looser only inside a batch, which counts whole or not at all. |
| `test_neighbours.py` runs the small job while the large one still presses. | Different, and not as strict: it can pass before the reserve is used up. Both forms are now kept. |

At 2357a75 that form failed 7 runs of 10, and the earlier form its only run: bug 21. At 9c272e4 the earlier
form passed 10 of 10, and the other 9. The tenth failed in its set-up, which tests twice a condition that
can turn false again.

## The fourth check

**On 14 virtual machines, two rounds at 9d9c2b9 broke no promise.** There were three heads with etcd and
TLS, ten nodes of three slots, and one machine for four jobs at a time. Each round took about six minutes.

| Round | Machines' faults | Faults of scripts | Jobs | Attempts | Extents audited | Folders read again |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 17 losses of power: 9 of the scripts' machine, 3 of everything, 2 of a node, and one each of a head, all heads and all nodes. 6 partitions, half of them one-way. 3 pauses. | 50 | 70 | 187,111 | 3,644 | 65 |
| 6, with `--large` | 3 nodes and a head destroyed, and all but one replaced under load. 10 losses of power: 6 of the scripts' machine, once with its disk wiped, 2 of everything, and a head and a node while cut off. 2 partitions. Throughout, a lossy link, two slow disks, and three clocks an hour out. | 67 | 76 | 173,056 | 2,189 | 38 |

The judge found nothing in round 5. One job there was cut off as it ended, and the driver does not resume
those, so its files were not judged.

In round 6 it flagged the first of two audits: 154 of 778 extents had one copy. That was a mistake in
the plan, which destroyed one of the nine audited machines, and its reading with it, 25 s later. The pairs
of holders form a ring with a gap for that machine, and every single copy was on one of the two nodes
beside the gap. So that audit proves nothing about those extents. The second had all its readings, came
after the last destruction, and was clean. The logs of 10,746 visible attempts were also destroyed, so
their inputs could not be traced.

**Added, from a comparison with the manual.** Faults: damage to a running node's disk, a killed etcd,
slow links, reset connections and stray clients. Load: views of one array, and `ReadWriteDir`. `--large`
forces bundles and folded ledgers, which only the simulator had put under faults. On other machines, a
finished job's files are now read again after the next loss of power. Two named tests cover a task that
is killed 8 times, and a job with one node.

**Bugs 22 and 23** were in code that the earlier runs had passed. Each needs a disk to fill during one
attempt. The old load found both on a new seed, so one clean run of 500 faults says little about such a
window. `test_full_for_a_moment.py` forces both.

The runs on one machine had `--gap 0.3`, and all but seeds 62 and 64 had `--lanes 4`.

| Commit | Heads | Seed | File system | Kinds of fault | Faults (cuts) | Jobs | Attempts | Broken jobs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 55b81ff | etcd | 61 | ext4 | the third check's | 500 (71) | 103 | 166,484 | 1: bug 22; 1: bug 23 |
| a08dd6d | etcd | 62 | | the new ones and kills, with bundles | 60 | 19 | 30,278 | 0 |
| 07d8034 | etcd | 63 | ext4 | all, with `--large` | 400 (36) | 97 | 159,314 | 1: bug 22; 1: bug 23 |
| 59703f8 | SQLite | 64 | | full and damaged disks | 200 | 111 | 179,473 | 0 |
| 59703f8 | etcd | 65 | XFS | all | 500 (54) | 127 | 205,493 | 0 |
| e9d6a40 | etcd | 66 | ext4 | all, with `--large` | 500 (64) | 97 | 156,720 | 0 |
| ed36be8 | etcd | 68 | ext4 | all | 500 (60) | 125 | 203,755 | 0 |

A run of seed 67 was stopped after a minute, unjudged, to free the machine.

The mode for other machines was rehearsed at c15021e on seven loop devices with ext4: 28 cuts of the
driver's, five of them with all the others, and one wipe. None of 29 jobs broke. `laptop.py` ran
15 new seeds on ext4 at e9d6a40, with none broken.

**The simulator** ran 12,505 new seeds at 55b81ff, 7,000 of them coupled, and 6,505 at each of
59703f8, e9d6a40 and ed36be8. Each set had 1,500 bundled and 5 at 1,000 nodes. One failed,
coupled seed 720038, and the simulator was wrong: it had killed one task's worker 8 times, which by the
manual fails the task. It now stops at 7.

It never put a unit on probation or made a job borrow nodes, since its tasks are short: 0 of 60 seeds
with a second job and odd grants. `--crowded` scales those thresholds down, and of 60 seeds, 33 reach
probation, 15 take cores back from it, and 20 borrow. 2,000 new seeds of it passed at ed36be8.

**Upgrades.** Twelve of this check's jobs were stopped under 1425837, by `kill -9` or Ctrl-C: four each on
SQLite, on etcd and embedded. At five commits from 55b81ff to ed36be8, all resumed and passed the
judge. At 619c9c8, which has bug 20, none did.

**Changed tests** were checked for lost strictness. Both still fail when a bug is planted.

| Change | Finding |
| --- | --- |
| `test_an_input_that_is_made_again_is_named` waits until the value's files are gone, not for three syncs. | As strict: the assertion and the time limit are the same, and its premise is now certain. |
| `test_sharing.py` names a running task's mark by its worker, not its number. | As strict: two jobs of one user no longer share marks, so the counts are exact. Shares by job in place of user pass its second stage on the way, and fail the third. |

## The fifth check

At b76e17a, seed 8317 (etcd, ext4, `--gap 0.3 --lanes 4`) stopped after 174 of 500 faults and 36 jobs with **one
violation**: a script ignored Ctrl-C, and ran on to the right answer. The interrupt was raised in the collector's
callback in `pointers.py`, where Python discards exceptions. A script that only makes lists lost 10 interrupts of 100,
and none at 1425837. The twelve upgrades passed. Nothing asserted third copies, so
`tests/simulator/test_third_copies.py` was added. It fails with them off.

The lost Ctrl-C was fixed by calling the collector's callback through a C wrapper that raises the error afterwards.
At e4ac309 the same seed was interrupted for lack of time after 480 of 500 faults (11 of them Ctrl-C) and 132 jobs.
The judge flagged only the three jobs begun in the last 5 s, as unfinished. The closing checks of clean-up did not run.

## The checks of 0.3.0

Two checks of 500 faults ran as root on one loaded machine, each as four parts of 125 at once. Each had 65 kinds
of fault. The checker had written none of the code. **Neither was clean.**

| Commit | Seed | Options | Faults | Jobs | Stories | Attempts | Broken jobs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ecbf145 | 11 | | 125 | 42 | 34 | 68,392 | 1: A |
| ecbf145 | 12 | `--power ext4` | 125 | 57 | 40 | 89,519 | 0 |
| ecbf145 | 13 | `--heads 1` | 125 | 49 | 34 | 73,359 | 1: A |
| ecbf145 | 14 | `--heads 1 --large --slots 4` | 125 | 44 | 32 | 67,268 | 0 |
| 953e3d9 | 21 | | 125 | 40 | 39 | 65,749 | 0 |
| 953e3d9 | 22 | `--power ext4` | 125 | 43 | 30 | 68,675 | 0 |
| 953e3d9 | 23 | `--heads 1` | 125 | 36 | 35 | 54,723 | 2: F |
| 953e3d9 | 24 | `--heads 1 --large --slots 4` | 125 | 35 | 33 | 58,017 | 2: F |
| 953e3d9 | 25 | `--heads 1 --undeclared` | 60 | 21 | 23 | 26,625 | 11: G |

The first 500 had 35 faults at ends of jobs, 18 of lone heads, 25 edits and 21 losses of power. The second had 32, 16, 24 and 16.

**The load had fallen behind the product.** It used nothing that 0.3.0 lifts. Between the checks it gained prints and
`+=` of pending values, appended rows, renames, copies and removals of pending paths, and a run directory that the
script rewrites. In one job these made 833 helper tasks for 602 calls. They found B to F within 20 minutes.
Those trial runs had jobs of 500 calls and one head, and mostly struck scripts:

| Seed | State of the code | Faults | Jobs | Broken jobs |
| --- | --- | --- | --- | --- |
| 31 | ecbf145 | 24 | 4 | 0. Named scenarios with the same load met A and B. |
| 32 | A and B fixed | 60 | 43 | 2: C; 4: F |
| 33 | C fixed | 70 | 29 | 0 |
| 34 | The same, with `--undeclared --power ext4` | 40 | 13 | 4: D |
| 34 | The fix of D, which lacked an import | 40 | 19 | Those that reached the faulty line; 1: E |

| | What happened | Cause | Outcome |
| --- | --- | --- | --- |
| A | An unchanged script resumed, printed a file as the last run had left it, and was then refused. | `tessel.sync(path)` counted as a use only once a path was pending or had a leftover. So only the resumed run made it, and it looked new. | Fixed: an explicit sync is no use. |
| B | A resume was refused, and the next doubled a file's rows. | The script kept its own progress, so the file was not cut, and the task that appended had another input. | Gone since tasks no longer append for `open(path, "a")`. |
| C | Done tasks ran again in a moved folder, and the job stopped. | A lifted write named its file by an absolute path. | Fixed. |
| D | A loss of power just after the end left a file of rows empty, or full of zeros. | Only what tasks wrote was synced. | Fixed for appends. The script's other writes are as durable as Python leaves them. |
| E | After its machine was lost, a resume refused a run directory, and said that the original "was kept as ". | The manual allows the refusal. The path had no original. | Traced later: the script itself had remade the folder since it was published. Such a path now goes away, and what it held is never deleted. See `test_other_homes.py`. |
| F | A lone head lost the job. The next run exited with 0, and the lost job's rows stood before its own. | The script looks for a file and then writes it, so it seems to keep its own progress. Only additions that repeat the last run's are dropped, and unrepeatable tasks give others. | **Open.** The result is wrong, with no error. |
| G | Done tasks ran again. Nine jobs with unrepeatable tasks stopped by themselves, and eight of them stopped again. | A task read, undeclared, a declared output that a later call had replaced and freed. Lineage makes it again, from far back. In one job the first to run again was an `Accumulate` update, which was not traced. | Fixed, within limits: see [what is kept](keeping-for-undeclared-files.md). No run printed or left a wrong value, but following the error's advice changed values that had been printed. |

F is beyond the failure model, but the manual promises that such a job starts again from the files that it began with.
The short check's case for lone heads keeps the older load, by `--plain`, and so does not see F.

G needs no fault. Four of the broken jobs' scripts were run embedded, with 900 calls and no lifted moves. Three stopped at ecbf145,
and all four at 0f9df9b and 953e3d9, so the last changes did not bring it. A likely fix is to keep a replaced version,
within the reserve of inputs, until the tasks that could have read it have retired.

**A weaker rule.** `resume_skips` and `bounded_window` count helper tasks in the job's favour, and there are now many.
One job in four has no lifted moves, and `no_rerun` traces each call in all of them.

### After a fix for F

A run now stops before it appends to a file that a lost job appended to, if the script keeps its own progress. The
same four parts then ran again, started by the author of that fix, beside the test suite.

| Seed | Options | Faults | Jobs | Outcome |
| --- | --- | --- | --- | --- |
| 21 | | 125 | 54 | Clean |
| 22 | `--power ext4` | 125 | 45 | Clean |
| 24 | `--heads 1 --large --slots 4` | 125 | 38 | Clean |
| 23 | `--heads 1` | 75 | 100 | **Not clean.** Stopped after 800 s, and judged from its history |

No rows were doubled. But in seed 23 one job **never ended (H)**. The head lost its records, the job was killed
three times and had moved to another folder, and its fourth run never ended. Two faults each waited 180 s in vain for two
copies of what it had done, and the judge saw two attempts each of three of its calls. The cause is not known. The run had reached
the script's gate, and the driver's last reading of a ledger for it is from before the loss. So the check may have been waiting on the
lost job's id, but that is not confirmed.

**H was the check's own fault.** `lose_records_under_load` took every job that had a run, and gave each one last run
with its records marked as lost. A job that had just been killed has no run for the 50 ms before the driver starts
the next, so it was left out. It began again under a new id, as the manual says, while the driver waited on the old
one. Holding one job in that gap gave the same report on the first try: a job that never ends, and two attempts of
three calls. The same forced run is clean once such a job is started and struck with the others. Widening the gap to
8 s without forcing the order had shown nothing in eight faults.

A second reader traced each symptom of H to that gap in the old code: the driver keeps a job's first id, so it
could neither audit the job nor let it past its gate, and no `records lost` event excused the second attempts. The fix
adds jobs to a fault and excuses nothing new. The forced run was not repeated.

## The last check of 0.3.0

### The load had fallen behind again

| Gap | How it was closed |
| --- | --- |
| No task was ever raced. The script passed its log through `tessel.untracked`, which turns races off. | Three jobs in five name the log's folder as a library's cache. `XDG_DATA_HOME` was tried first, but workers take that from their node, so the log itself was rolled back on a resume. |
| No task took over 0.3 s, and nodes hold a finished one for adoption only from 0.5 s. | Tasks of 1 to 3 s, and a fault that waits for one. |
| Only the folder at the end was judged. | The driver reads it each second and after each kill, and the oracle logs each file's every content. What the driver sees counts as visible. |
| No sum was large enough to split, and no folder to share blocks. | A sum by slabs and one by rows, which the script adds up again from the attempts' marks. A folder and a file that change by one piece. |
| Nothing used `--reuse` or `--local`. | A story, and an option. |

With files shown out of turn on purpose, `files_in_order` broke within one run of three faults.

### What it found

| Seed | Options, with one head unless said | Faults | Jobs | Broken jobs |
| --- | --- | --- | --- | --- |
| 101 | Scripts' and nodes' faults | 16 | 5 | 0. The judge took Tessel's temporary names for results, in 2. |
| 102 | `--power ext4` | 90 | 12 | 2: I. 1: an empty file after a cut, see below. 1: the oracle's log missed a version. |
| 103 | `--undeclared`. Its source was updated as it ended. | 100 | 6 | 1: J, K |
| 104 | `--large --slots 4` | 70 | 13 | 3: I |
| 105 | `--undeclared` | 60 | 8 | 1: J, K |
| 106 | `--local`, three heads, at 479a08c | 70 | 16 | 4: the rest of I |
| 107 | Scripts' faults, with a trial fix of that | 45 | 12 | 0 |
| 108 | Repeatable tasks, and the stores keep no shown file | 45 | 3 | 0 |

Seeds 102 and 103 were each stopped once before that, unjudged, for the mistake with `XDG_DATA_HOME`.

| | What happened | Cause | Fixed in |
| --- | --- | --- | --- |
| I | A file that a task had removed from a folder was back after a resume. The status was 0. | What the last run left goes back unless this run has written it. A resumed run learns that from the version that was last shown. It missed folders that the script made, and remembered only one run's version. | 479a08c, 36d8f85 |
| J | Every shown file of 1 MiB or more left the stores during a partition or a pause, though the disks were nearly empty. | They may take a tenth of the nodes' room, and silent nodes counted as having none. | 479a08c |
| K | A resume ran a chain of done tasks again, though its file was in place. | A freed file was matched only with the first call that writes its path. | 967e862: such a file stays stored. |
| L | In the simulator, resumes stopped with no edit and no loss of data. | Synced values were freed at half of the stores, in 196 of 800 seeds. Five that then stopped all finished with that turned off, and freed nothing. | 479a08c: only once a write has failed. |

A shown file is not synced at once. After a loss of power it can be empty until the resumed run shows it again. The manual
promises it only after Ctrl-C or a kill, so the judge allows that.

### Changed tests

| Change | Finding |
| --- | --- |
| The judge trusted any revocation under `--undeclared`. | Looser. Now a job may revoke only if one of its attempts read a stale file. Which tasks it revokes is still unchecked, unless they were visible. |
| `resume_skips` and `bounded_window` counted helper tasks in the job's favour. | Looser. Each now has a second bound, from the attempts' marks, that no helper task moves. |
| The simulator allows 9 stops that revoke tasks. | Looser than needed: 800 seeds had 3 at most. Other stops are still held to 2. |
| It treats a run that freed synced values as an edited one. | Looser, and it hid L. Freeing them is an exception to two promises: done outputs are lost, and a resume may stop and give other values. |
| A job that is edited across an upgrade may stop once. | Looser than its first form, by what the changelog states. It still counts the tasks that run. |
| No process is left behind. | Differs by design, since a task now outlives a kill. Three endings must leave none, and the fourth none once the nodes end. |
| The planted lack of fencing meets a job with no owner. | As strict: it must still draw the same complaint. |
| Extents arrive shortest first. | As strict for those that queue, and fails if ranks are ignored. The first six no longer queue. |
| A marker does not outlive pending rows. | Fails if markers stay, and now crosses a real kill. It covers a file opened with `"a"`, where the old one had `"w"`. With `"w"` outside the marker's lines, a resume leaves the file empty, as a second run does line by line. |
| A lost job's rows are not followed by others. | As strict: it fails without the refusal. The old script now starts again from its first files, so it needed no refusal. |
| `test_carried.py` | Stricter: the same assertions, on more models. |
| Under `--reuse`, tasks in a temporary folder may run again after members are reordered. | New, and as the manual says. But one edit of three kinds excuses all later rounds of that seed, so late rounds check results and few skips. |

### The full runs

Each was four parts of 125 faults at once, as root on one loaded machine, with 67 kinds of fault.

| Commit | Seed | Options | Jobs | Stories | Attempts | Raced | Adopted | Broken jobs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aacdc6c | 201 | | 36 | 38 | 57,954 | 167 | 2 | 0 |
| aacdc6c | 202 | `--power ext4` | 23 | 39 | 37,405 | 82 | 4 | 0 |
| aacdc6c | 203 | `--heads 1 --undeclared` | 27 | 39 | 42,769 | 203 | 5 | 0 |
| aacdc6c | 204 | `--heads 1 --large --slots 4` | 32 | 36 | 49,589 | 278 | 3 | 0 |
| d1cb4bf | 211 | | 25 | 43 | 39,721 | 65 | 6 | 0 |
| d1cb4bf | 212 | `--power ext4` | 27 | 42 | 41,601 | 45 | 0 | **4**. 2: M, one of them with O; 2: N |
| d1cb4bf | 213 | `--heads 1 --undeclared` | 32 | 44 | 53,194 | 116 | 4 | 0 |
| d1cb4bf | 214 | `--heads 1 --large --slots 4` | 32 | 53 | 53,309 | 204 | 4 | 0 |
| f222b9a | 221 | | 30 | 44 | 46,345 | 202 | 12 | 0 |
| f222b9a | 222 | `--power ext4` | 36 | 44 | 60,559 | 233 | 8 | 0 |
| f222b9a | 223 | `--heads 1 --undeclared` | 31 | 42 | 51,520 | 130 | 1 | 0 |
| f222b9a | 224 | `--heads 1 --large --slots 4` | 35 | 40 | 57,228 | 103 | 3 | 0 |

"Adopted" counts only attempts that were still running when their script ended. No job here is large enough to have inputs
read in place, or shown files or synced values freed, and every node shares the script's file system.

All three faults of the second run were in the code of the first, which was clean. So again, one clean run says little
about a narrow window.

| | What happened | Cause | Fixed in |
| --- | --- | --- | --- |
| M | A task failed with status 70, and stopped its run. | A new worker made a folder on a full disk, where nothing expected that error. | 5a904d2 |
| N | After a loss of power, every resume refused a file that the script itself had just written anew. | A resumed run did not journal the script's write to a path with an original. | f222b9a |
| O | After a task had failed, a resume ran done tasks again, and printed other values with status 0. It needs no fault. | A failed run tries to remake the files from before the failure. If one came out differently, its tasks were revoked. | cd3bbee |

0.2.0 had neither N nor O. The load found O only through M, since its own failures are all caught: **no job here ends with a
task's failure**. The checker drafted these three fixes, so they had no independent check but the runs after them.

## On the code of 0.4.0

A checker who had written none of the code ran ten shards on `2aa12bc`, at a load of 90 to 190. They were stopped for time after 533 of 705 planned faults. **The check was not clean, and nothing has been mended since.**

- Seed 9405, with `--local`: a finished job left three files in a folder that its tasks had removed. It resembles finding I.
- Both `--undeclared` shards broke `no_rerun`. Seven jobs revoked done tasks with no stale read, and one had a task done twice.
- One story's run was killed, perhaps by the stop.

The resume generator ran seeds 50000 to 50999 on `d15e8e2`: 991 right, 4 wrong, 3 refused, 1 more refused in a notebook, and 1 unjudged after three minutes.
The four had one cause, mended in `74a2f43`. No new thousand has run since.

## After the round's last fixes

A checker who had written none of the code ran `python -m tests.promises` on `396c059d`, with new seeds, as root on 12 cores of a
machine whose load was 170 to 250. No limit, timing or rule was changed, and no shard was run twice. The first seven are the planned
500 faults with three heads and 200 with one. **They found no new bug, but were not clean:** the judge wrongly flagged three stories.

| Seed | Heads | Options | Faults planned | Done | Jobs | Stories and studies | Broken jobs | Broken stories |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15101 | 3 | | 100 | 100 | 25 | 33 | 0 | 0 |
| 15102 | 3 | `--undeclared` | 100 | 100 | 36 | 37 | 0 | 0 |
| 15103 | 3 | `--local` | 100 | 100 | 17 | 30 | 0 | 1: P |
| 15104 | 3 | `--large --slots 4` | 100 | 100 | 31 | 33 | 0 | 1: P |
| 15105 | 3 | `--power ext4` | 100 | 100 | 20 | 26 | 0 | 1: P |
| 15106 | 1 | `--undeclared` | 100 | 100 | 25 | 32 | 0 | 0 |
| 15107 | 1 | `--large --local --slots 4` | 100 | 100 | 25 | 34 | 0 | 0 |
| 15108 | 3 | `--users 1`, with only studies, trials, `kill_node` and `kill_worker` | 60 | 60 | 17 | 24 | 0 | 0 |
| 15109 | 3 | `--undeclared --local --large --slots 4` | 100 | 100 | 27 | 34 | 0 | 0 |
| 15110 | 1 | `--power ext4` | 100 | 100 | 36 | 36 | 0 | 1: P |

The first seven had all 72 kinds of fault, and 272,326 attempts. Of their 179 jobs, 141 had tasks that are not repeatable. They had 11 turns
of `fail_study`, 10 of `harm_telling_trial`, 13 of `harm_idle_trial` and 8 losses of power. All ten shards ran their closing checks.

**This load cannot use accounts, and its jobs that end with a task's failure have only repeatable tasks.** So an earlier tester's checker,
which is not in the repository, ran twice on the same commit. It runs for a set time, and counts edits, renames, dry runs and tasks' failures as faults.
**It met a known wrong answer in three jobs.**

| Seed | Heads | Options | Faults done | Jobs | Of an admitted account | Broken jobs |
| --- | --- | --- | --- | --- | --- | --- |
| 15111 | 3 | 720 s | 117 | 15 | 4 | 1: Q |
| 15112 | 1 | 480 s, `--local`. Stopped as it wound down, so its last jobs are unjudged. | 110 | 10 | 5 | 2: Q |

| | What happened | Cause | Outcome |
| --- | --- | --- | --- |
| P | In `use_two_folders`, `nothing_lost` said that a run in another folder had taken the first folder's undo marker. | The check's own fault. It lists the files before it stops the first run. In all four, that script then ended by its own error, which removes the marker, as the manual says. The records show it gone before the other run began. | The rule now excuses only the marker, and only after such an error. Judged again by that rule, the four histories are clean. |
| Q | A task's failure ended a run, and left 4 or 5 paths unlike the line-by-line run's. The run said that files were not updated. Each resume was right. | The known issue `failure_reruns_unsynced_task`. A version from before the failure had been freed, so its done task ran again, and was not repeatable. | **Open.** |

Q needs no fault and no account. Embedded and left alone, the three scripts showed it in 6 runs of 6. With repeatable tasks their files were
right in 4 of 4, though a done task still ran again. It is wider than its entry said at this commit: one version that cannot be made
again holds back other files too, even the failed task's own. Up to ten were held back, and the run names only three.

One more job of seed 15112 was killed as it ended, and its next run asked for `--fresh`, as the manual says. Its files were complete.

### Not covered

- Adoption of a task that is still running when its script ends: the first seven shards counted none.
- Accounts under this check's audits of ledgers and disks. The other checker reads neither, and only nine jobs had an account.
- XFS, `--rings`, `laptop.py`, upgrades, the loss of both copies, real GPUs and separate machines.
- Narrow windows. Most kinds of fault came once or twice in a shard, and the busy machine left few jobs for each.

Two mends of the order of a helper's rows [came after it](bugs/servers-rows-came-out-of-order.md), and it was not run again.

## In the middle of the round for speed

A model-run checker that had written none of the code ran it on new seeds, as root on four cores of a machine whose load was 70 to 160. Each run took the newest code.
**841 faults gave no wrong answer and no loss, but the check was not clean:** three correct commands were refused, and once the check itself was wrong.

The load could not reach 0.5.0's new mechanisms. Its clusters are too small for tours. And each task wrote its attempts to an untracked log, which keeps it from running ahead,
from a twin and from a remake. So `--tours` lowers the master's thresholds, and with `--ahead` or `--twins` a task prints its attempt, with the run and the time in the nonce. That loses sight
of discarded attempts. `--remakes` has no nonces at all. `kill_kept_member` has a keeper restart its member. A first try of five faults showed that `no_rerun` took scouts' wasted attempts for done tasks,
and the rule now excuses just those.

| Seed | Code | Heads | Options | Faults | Jobs | Toured | Ran ahead | Twins that won | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 17101 | 2dca680b | 1 | | 100 | 24 | | | | R |
| 17102 | 8877c485 | 1 | `--tours` | 55 of 70 | 9 | 4,810 | | | S, T |
| 17103 | 3b6661c6 | 3 | `--tours --ahead` | 70 | 9 | 2,104 | 741 | | |
| 17104 | a5072244 | 1 | `--tours --undeclared` | 70 | 11 | 7,147 | | | |
| 17105 | 434e1869 | 1 | `--tours --twins`; mostly slow and dead nodes | 70 | 2 | 828 | | 1 | |
| 17106 | 39a45af4 | 1 | `--ahead`; mostly stopped scripts | 60 | 2 | | 116 | | |
| 17107 | e6bb7fd0 | 3 | `--tours --ahead --twins` | 72 | 9 | 1,984 | 1,550 | 2 | |
| 17111 | 9e884d3b | 1 | The same, and `--remakes`; it made nothing again | 40 | 2 | 413 | 231 | 0 | |
| 17108 | 0f1da6a3 | 3 | `--tours --twins --large --local` | 72 | 12 | 6,738 | | 6 | |
| 17112 | c66bf12b | 1 | `--remakes --only kill_two_nodes --longest 30`; it made 278 tasks again | 14 | 12 | | | | |
| 17109 | f926952e | 1 | `--tours --ahead --twins --undeclared` | 74 | 9 | 1,086 | 1,375 | 2 | U |
| 17110 | af75f815 | 1 | `--tours --ahead --twins --power ext4` | 72 | 7 | 704 | 681 | 0 | |
| 17113 | fbf2df1b | 3 | `--tours --ahead --twins` | 72 | 5 | 1,363 | 545 | 1 | |

| | What happened | Cause | Outcome |
| --- | --- | --- | --- |
| R | One node kept three finished jobs' data. | The check's own. The only head had lost its records, and the node then came back with an old disk. Such jobs stay until they are discarded, as the manual says. | The check now discards them. |
| S | A drain said that the heads had lost records. That ended the run. | A stopped job resumed between the caretaker's reading of its ledger and its meeting the nodes. | It reads the ledger again before it says so. |
| T | After a kill and a rename of the folder, the resume said that someone else had changed four files. | The watcher had put them back, and then made its seal again in the new place, without that knowledge. | It keeps that between its passes. |
| U | After Ctrl-C, a rename and a comment, a resume ran to its end, and was then undone for files that it had not made again. | Done tasks had removed those, but their notes held whole paths. | The notes hold names below the job's folder. |

S, T and U are in code from before those mechanisms. Each has a test that fails without its mend.

### What drawn scripts found, with no fault

Five generators compared about 350 runs with the oracle: compiled models with hidden state; toured ensembles with odd steps; one change in the middle of a planned loop; many small outputs;
and a library's blocks and assignments. Some runs had run-ahead, twins, killed workers, or a kill and a resume. They are rough, and kept as [a patch](attempts/drawn-scripts.patch): build `libmodel.so`, set `ORACLE` to the oracle's folder, and run `cmp.py SCRIPT:SEED`.

- About 50 models got no wrong answer past the trials. The first dozen proved little, since their calls ran in the script.
- Tours, twins and plans gave none either. Two runs with killed workers stopped where they would have gone again, perhaps since a template was killed.
- One was new: the batches of small files gave a private output the mode 0644 if the script changed its umask meanwhile.
- The rest were old. [A listing](bugs/a-listing-missed-the-old-output.md) and [a library's block](bugs/a-block-put-back-a-patch.md) are mended, and a renamed file's group is listed.

### Not covered

- Twins are thin: twelve won. Passing a running task on to the next run was tried only apart, with seven kinds of change between the runs. None of those was adopted, and the unchanged one was.
- The node's budget, bounded commits at scale, false claims of `stateless=True`, and borrowed tables.
- Faults came faster than jobs could end in the three runs with two jobs.
- No run is of the round's last code.

## With run-ahead on by default

A model-run checker that had written none of the code ran it on four cores of a machine whose load was 65 to 200. It aimed at 500 faults.
**402 faults gave no wrong answer and no loss, but only two runs of five were clean.** The last three had six lanes, two users and jobs of 500 or 700 calls, to save time.

| Seed | Code | Heads | Options | Faults | Toured | Twins that won | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 301 | 89c3d2f1 | 3 | `--ahead` | 60 | 0 | 0 | V, W |
| 302 | 89c3d2f1 | 3 | `--tours` | 61 | 12,282 | 0 | |
| 303 | 70edff9e | 1 | `--tours --ahead --twins` | 113 | 2,066 | 0 | X |
| 304 | 05cb363f | 1 | The same, and `--undeclared` | 134 | 1,010 | 2 | |
| 305 | 05cb363f | 1 | `--tours --ahead --twins` | 34 of 90 | 880 | 3 | Y |

| | What happened | Cause | Outcome |
| --- | --- | --- | --- |
| V | Three jobs never finished, and each showed a result with no attempt. | The checker's own time limit ended the run after its last fault, so their output was never recorded. | Those three are not judged. |
| W | One done task was made again, just after one node was paused and another wiped. | The check's own. It was a [remake](remakes.md), as the manual says: the run had just lost both nodes, and the ledger took the task again 3.6 s after the wipe, so with its old checksum. `no_rerun` assumed that every task writes a log, which rules remakes out, but with `--ahead` none does. | The rule now excuses a remake in such a job, if its runs say that they have lost two nodes. Judged again, the history has only V. |
| X | After a task's failure, a resume ran two done `Accumulate` calls again. Output and files were right. | No fault is needed. If a scout had been shown a skipped call's record, reports that go in bulk said that the call had run ahead. Its read of an undeclared file that the resume had written anew was then doubted, so it ran again with no notice, and so did its readers. The story is `fail_study`, with `544525 150 updates libraries rows accumulate own_writes with_options undeclared folders`. | Fixed. ee1e8cf1 had mended only single reports, and run-ahead has since become the default. Embedded, on four busy cores, six of the last seven resumes of the story had it, and none of three after the fix. |
| Y | `cancel_job` found no job to strike for three minutes, which ended the run. Every job finished, and was right. | Probably the six lanes' other faults held both jobs. | Not run again. |
| Z | X's story, embedded and with `PROMISES_FAIL=149`, runs six other done calls again in each resume, and says so. | In the first run, `Programs.are_running` takes Tessel's own relay for a daemon of the script's, so each `rotate` waits and its folder goes to disk. In the resume it does not, probably since programs that are replayed start no relay. The folders stay pending, so an `os.makedirs` becomes a task, and later fingerprints differ. | Fixed: the relay is left out, as in `has_survivors`. |

The load makes no nested calls and no checkpoints. Separate scripts were compared with the oracle, on three local nodes:

| Feature | Cases | Faults | Result |
| --- | --- | --- | --- |
| Nested calls | 44, of which 32 ran calls apart; 4 with faults; 15 resumed, most after an edit | Killed nodes and scripts, Ctrl-C | Right |
| Checkpoints | 7 | The same | Right |
| Large sums | 7 | Killed nodes and scripts | Right |
| Large folders read in part | 6 | The same | Five right. One was refused, for a write to a hard link. |
| One output name for all members | 8 | A killed node | Right, but run-ahead gave at most one of the 32 calls |
| `--keep-going` | 11 | None | Five left a wrong file or refused the resume, at 46930587: an unclosed file, a generator's `finally`, `sys.excepthook`, `__del__`, and a piped child |
| Interrupts in a notebook | 8 | None | Two, during the first call, made the kernel hang, at 70edff9e |

## The closing check of 0.5.0

A model-run checker that had written none of the code ran it as root, five runs at a time on twelve shared cores, at a load of 140 to 260. No seed was run twice.
**586 faults gave no wrong answer and no loss, but two runs of eight were not clean.**

Each had `--slots 4`. The first six had `--lanes 5 --users 2`, and jobs of 500 calls, or 800 with `--inside`. *All* stands for `--tours --ahead --twins`, and *new* for `--eager --inside --starve`.

| Seed | Code | Heads | Options | Faults | Jobs | Toured | Ran ahead | Twins that won | Seconds | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 411 | 1522b3cd | 3 | All, new | 109 | 21 | 6,560 | 2,250 | 14 | 1,004 | |
| 412 | 1522b3cd | 1 | All, new | 106 | 27 | 8,001 | 2,973 | 6 | 1,062 | |
| 413 | 1522b3cd | 3 | All, `--undeclared` | 105 | 22 | 2,206 | 3,125 | 7 | 954 | AA, AB |
| 414 | 1522b3cd | 1 | `--tours --inside --starve --large` | 53 of 105 | 16 | 1,336 | 42 | 0 | 587 | AC |
| 415 | 1522b3cd | 1 | All, `--power ext4` | 107 | 13 | 1,262 | 909 | 6 | 784 | |
| 416 | 1522b3cd | 1 | As 414, to make up its faults | 62 | 17 | 1,524 | 48 | 0 | 514 | |
| 417 | 3b2b359d | 1 | `--ahead --twins --only kill_two_nodes --longest 30` | 14 | 9 | 0 | 2,147 | 2 | 160 | |
| 418 | 3b2b359d | 1 | All, `--eager --inside --only starve_node kill_node kill_script` | 30 | 2 | 1,171 | 338 | 0 | 90 | |

Seeds 401 to 405 had 147 more faults, and were clean. They ran on 966655b0 while the new options were being written.

| | What happened | Cause | Outcome |
| --- | --- | --- | --- |
| AA | `no_rerun`: two done tasks were revoked, and no attempt had read anything stale. | The check's own. The run named the stale undeclared read. With `--ahead` a discarded attempt leaves no trace, so the rule cannot see it. | The rule is unchanged, so these options may break it again. |
| AB | The same for 22 tasks, with no notice. Values, output and files were right. | **Not established.** By their numbers, they were the helpers that apply an `Accumulate`. The report says that ten adopted attempts were taken back, which is silent if a scout's guess was stale, and takes their readers too. We did not find which read that was. | Open. |
| AC | `harm_telling_trial` saw no trial to strike, which ended the run. The study found the dependence, and stopped with its advice, which five more lines flag. | Probably the check's own. It can strike only the second call's trial. Two nodes were lost meanwhile, so the first call may have run again in a used worker, and given the verdict. | The assertion is unchanged. |

### The excuse for remakes was too wide

Since W, `no_rerun` passed every rerun in a job with dated nonces, if its runs had named two lost nodes at any time. That is true of many jobs under this load, even where the
losses were minutes apart, in different runs, or after the rerun. Now one run must have lost both between a minute before the rerun and 5 s after it.
That is still wider than the manual: the record does not say whether those two nodes held the value. No run here had a remake, so only doctored histories have tried the new rule.

### What the load now reaches

| Mechanism | In the eight runs | What it took |
| --- | --- | --- |
| Nested calls | 1,579 done apart | The outer task may log nothing. At first it did, and every call ran inline. |
| Checkpoints | 72 starts from one | |
| Backups in the drain | 98 started | Lower thresholds of cores and seconds |
| Large states that tour early | 239 `Unstore` orders | Trust after 16 calls, and a long task before the ensemble. Before those there were none. |
| 64 small inputs or more | Not counted | |
| A starved node | 14 faults | Whether it asked for patience is not recorded. |
| Loading records in C | Every resume | |

Not covered: these at their real thresholds, how often an inner call runs, anchors, `--keep-going`, accounts, `--local`, XFS and separate machines.

### Again, on the release's last code

The same checker ran unchanged on `e7648e77`, five runs at once beside the gate, with new seeds. **538 faults in five runs broke no rule.** These are all the runs of that code.

| Seed | Heads | Options | Faults | Jobs | Toured | Twins that won |
| --- | --- | --- | --- | --- | --- | --- |
| 421 | 3 | All, new | 107 | 14 | 5,571 | 4 |
| 422 | 1 | All, new | 108 | 20 | 6,325 | 1 |
| 423 | 3 | All, `--undeclared` | 107 | 15 | 2,080 | 2 |
| 424 | 1 | All, `--large` | 110 | 14 | 1,424 | 2 |
| 425 | 1 | All, `--power ext4` | 106 | 8 | 492 | 2 |

Nothing was mended for AA, AB or AC in between, so those can still happen.

`python -m tests.resume.generator 510000 510300 --losses` ran on `2753303b`: **299 were right, and 510183 lost a file.** It does so every time, and on `c57ca8d3` too.
A person adds a file to a folder, the script removes that folder ahead of a call's failure, and the job is discarded. It came too late to mend, and is listed.

Run-ahead's gate, with a scout forced at every call (`TESSEL_TEST_GATE=hasty`), passed all 2,193 cases on `e7648e77`. Its two other ways did not run on that code.
