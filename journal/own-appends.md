# What the script itself appends

**The problem.** A resumed script runs from its first line, so `open("results.csv", "a")` added its rows
again, with exit status 0. So did a log file, to which done tasks' records are shown again.

## Options

| Option | Verdict |
| --- | --- |
| Keep an original, as for a task's update | Two lines, and tried by accident: pending text in a `with` block was appended by a task. It copies each file on every first run. After a power cut the resume stops, since nothing can say who changed the file. It dropped another job's rows, and those of a script that skips members by its own markers. |
| Put back the lines that the new run did not write | After a bug fix the file has the stale rows too, and records of several lines are torn. Not built. |
| Never cut; drop what repeats | Safe, but the script sees the last run's rows, and a changed row stays beside its successor. Kept for the case below. |
| **Note where the file ended, and cut it there on a resume** | Chosen. A size and a checksum of the last 64 kB go to the journal, and so to the ledger. |

The cut is lazy: it comes with the first use that an earlier run made before the file had additions. So
a run that only analyses never moves the rows. What was cut goes back if the run adds nothing, ends early
with the same rows, or adds only from new lines. If it adds other rows, as a log with times does, the
old file is saved, and the run says where. Logs get no rule of their own: the name and the opener do not
say which file is a result, and `tessel.untracked` keeps every run's lines.

## Two scripts that a cut would break

Both were right on 0.2.0.

- **It keeps its own progress**: `if exists(f"done{m}"): continue`. If its markers stay, it
  never adds the cut rows again. Where its markers go back
  (see [own-rewrites.md](own-rewrites.md)), the file is cut. Where they stand, nothing is cut, and
  additions that begin with the last run's are dropped. A script that skips members, and whose rows are all
  alike, loses some that way.
- **Several jobs add to one file**, as an array job's do. No event says who wrote which bytes. Jobs enter their
  paths in a folder of `TESSEL_HOME`, and a file that two have used, or whose size has changed since the run
  ended, is left alone with a notice. Its rows are then there twice. What a program other than Tessel added
  while the run was alive passes for the job's, and is saved.

## Cost

CPU time of the script's thread for an `open(..., "a")`, 3,000 each, two runs in turn, on a machine with a load of 45:

| | 0.2.0 | Now |
| --- | --- | --- |
| One file | 30 µs | 84 and 109 µs |
| A new file each time | 74 and 182 µs | 923 and 955 µs |

The first 64 lines of the journal are synced singly, and later ones 256 at a time.

## What remains

- A program that the script starts appends again. For files that the script writes anew, see [own-rewrites.md](own-rewrites.md).
- A file that was opened before Tessel was imported is not seen.
- A job that has only appended raises no flag, so with neither its journal nor its ledger it appends again.
