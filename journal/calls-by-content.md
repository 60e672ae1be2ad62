# Knowing a call by its content

**The problem.** A fingerprint held the call's ticket and its inputs' version numbers. With one call
inserted at the top of 3 million, a resume ran all 3,000,001. Turning operations on pending values
into tasks would do the same to scripts that nobody had edited.

## What a call is known by

| Option | Why not |
| --- | --- |
| Checksums of the inputs | A version that stays inside its unit has none, and a call is judged before its inputs have run. |
| A permanent number for each attempt, which a skipped call takes over | Exact for random tasks, and free on a first run. But each lookup depends on the last one's answer, so no batch can be judged at once, and a running attempt has no name that another master could work out. |
| Line up the old and new calls, like `diff` | Where the old run has a gap, it can't tell "not done" from "moved". |
| **A hash of code, arguments and the producers' hashes** | Chosen. It is the same in every run, done or not, which reuse and the adoption of running attempts need. |

A random task that runs again keeps its hash, so its old readers must be told from new ones. A reader
is recorded with or after what it read. So a record stands only if each input's producer is skipped,
with a record from no later a ledger batch. That takes no space. Batches replaced epochs here, so
that a call can be done twice in one run.

## Which of its equal calls it is

"Take the first free record" fails with no edit at all: if the first `init()` was running at the crash
and the second was done, the first takes its result, and the second's readers all run again. So
repeats are counted, on a first run too. Writing every submitted hash to the ledger would avoid that,
but a window of 3 million would append 27 MB before its first commit, and again on each resume.

The count is an open hash table in mapped files, in C, since each hash depends on the ones before it.
On a resume the same table finds records. A collision within a run counts as a repeat, so an
unchanged script is immune to them. An edited one meets a wrong record with a chance of new calls ×
records / 2⁶⁴: 5 in 10 million if both are 3 million.

## Measured

3 million calls, in turn with 0.2.0, on 32 cores with a load of 15 to 80. CPU times vary by a third.

| | 0.2.0 | Now |
| --- | --- | --- |
| Master alone, CPU s: submit (independent / chains) | 2.4 / 4.1 | 2.6 / 5.6 |
| Load the ledger | 2.7 / 1.2 | 4.1 / 3.6 |
| Skip all | 3.1 / 4.0 | 4.3 / 5.5 |
| Ledger, bytes a task before compression | 34 / 24 | 34 / 24 |
| Whole resume on 4 slots, s | 31.5 / 35.9 | 30.7 / 28.0 |
| Its peak memory, with the script's, MB | 331 / 327 | 309 / 337 |
| First run's peak, MB | 152 / 200 | 205 / 250 |
| With `--window 64MB`: first run, resume after an insertion, MB | 90, 201 | 123, 256 |
| Tasks that this resume ran | 3,000,001 | 1 |

The script's own submitting hides the master's share. The table is touched at random, so where pages
are evicted often, each call costs a fault: submitting took 6.3 s, not 2.8, with an eviction every
12,000 calls. A first version judged a batch by its oldest record and newest input, and fell back to a
loop whenever a chain crossed two ledger batches. Comparing edge by edge, and copying results as
slices, took skipping from 5.8 / 6.1 s to the figures above.

## Positions that hid elsewhere

The simulator could find none of these, since its arguments are its own.

| Where | Fix |
| --- | --- |
| A task's first call of atoms was encoded in the long form. The benchmark above ran 2 tasks, not 1. | The code is brought up to date before the form is chosen. |
| Scratch folders' numbers | Left out of the hash. Naming a folder after its first call was rejected: the script would need every version's hash. A task that lets the text out is held to the exact path. |
| A flag that says an earlier task wrote the path | The same. It matters only to a task that leaves the file unwritten. |
| Files' times show a task the order of its inputs | That task is held to the order. Without this, content alone gave a wrong answer. |
| A report named a replay's log by "tickets ago", and a scratch folder by its path | By position among the call's inputs and outputs. |
| All accumulators were replayed after every 2,048 updates of any | Only when that many are waiting. |
| Each accumulator starts with a built-in task, and all that start from zeros are equal | Readers know such a *constant* by content alone. Before, one inserted accumulator ran 895 of another's 2,199 tasks again. |

Still positional, at the cost of a rerun: the first closure of a `def` is sent unlike later ones; a
global is part of the code until it first changes; and a task's digest includes the classes that its
earlier calls were passed.

## Results that are gone

An inserted reader may need a value that was freed. Lineage makes it again and compares checksums.
A random task then used to stop the job until `--fresh`. Now its record is revoked first, so the same
command gains ground. Going on in the same run would be wrong, as the script may have used the old value.

At first only the revived tasks were revoked. But a script that syncs each member shows the master one
at a time, and simulator seed 50015 stopped more than 40 times. So the ledger also names the function,
and later runs do anew each of its older calls that has an output gone. That seed then stopped twice.

Records that no call meets were once freed as their position was passed. Now they stay until the
disks run low, because a moved call may still come, and an edit may be undone.

## Earlier releases

Their records hold positional hashes. A call that stands where one stood renames it in the ledger, for
14 bytes, once. Without the renaming, two runs could give one fingerprint two different old records.
Such a job also keeps the old encodings of the table above, or nothing would match.

No stored job could test this in every checkout, since fingerprints hold paths and the Python version.
`tests/resume/test_upgrade.py` builds both releases from history instead, in about 2 s each. It soon
caught an import that set an environment variable, and so changed every digest.
