# Results and journals of earlier releases

**Problem.** Each release kept its predecessors' bugs for stopped jobs, so that calls would match their records: 19 tests of the edition,
and a second way to match calls. A job of 0.1.0 finished on 0.3.2 with 0.1.0's wrong outcomes, and status 0.

| Option | Verdict |
| --- | --- |
| Take old results, and keep old forms of calls | Silent wrong answers, and each fix adds a branch. |
| Void them, with a notice | Throws away what may be weeks of right results, unasked. |
| **Stop once, say what was mended, and offer both** | Chosen. |

Each batch has its release's answer level. The first batch of a higher level carries the choice, so nothing else is stored. Under `take`,
a call whose form has changed has another fingerprint, and runs again. No call can match the records of a job that began before 0.3, so
those can only be done again, or finished on their release. That cost is new.

## Their files

An old journal becomes a stopped run's log: originals, ends of appended files and new paths. But it never held every change. 0.2.0 had no
record of rows, and no release had one of most programs' changes, so **no converter can restore those files**: the old bytes are nowhere.

| For such a change | Verdict |
| --- | --- |
| Say so, and go on | Silent in effect: the row is doubled, with status 0. |
| Ask first, if any file changed while the job ran | Nearly every job has plain outputs, so every user would answer without looking. |
| Move all such files away | Takes the user's own edits with them. |
| **At its end, refuse a run that read or added to such a file and changed it; undo that run** | Chosen. Tasks stay done. |

That needs the time at which the old job began. It is the birth of its journal or its embedded cluster. With neither, only the notice is left.
A file that an old run removed with no note is not missed either.

At first every plain output was refused, since Tessel's own test for other writers counted as a read.

**Cost.** One more run for each upgraded job, and about 4 bytes a batch.

**Tests.** `tests/resume/test_upgrade.py`, `test_older_results.py` and `test_old_journals.py` build each release from the history.
