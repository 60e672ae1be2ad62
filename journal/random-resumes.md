# Judging resumes by random scripts

## Problem

Hand-written tests of resumes passed while half of all random resumes were wrong: each test had been written for the rule that it checked. The
transaction needed a judge that knows nothing of its design.

## Choice

`tests/resume/generator` draws a script from 23 kinds of step, some behind done-markers, and one to three stops: `kill -9`, Ctrl-C, an exception, or a kill as
soon as the undo changes a file. Between runs it may edit the script, its argument or an input, or take an empty `TESSEL_HOME`. It may also
flip a switch file, query a database, or run an analysis or another member. The script runs on a cluster,
embedded, under plain `python`, or as a notebook's cells. The last run's output, files and modes must be those of one uninterrupted run of the oracle.

A seed fixes the script and the plan, but not the instant of a kill. Fixing that too would have needed hooks in the product, and `tests/undo` already kills at each step.

After an edit, a file that only the stopped run made may be back in place. That is the one allowance, and it excludes names that the scripts make and remove.

## What it found

| Code | Seeds | Right | Refused | Crashed | Wrong |
| --- | --- | --- | --- | --- | --- |
| No stops, as a control | 100 | 100 | | | |
| The old rules | 60 | 13 | 4 | 2 | 41 |
| The transaction's first form | 140 | 122 | 1 | 3 | 14 |
| With hard links mended | 120 | 118 | 2 | | |
| The same, until the checkout was changed under the run | 359 | 357 | 2 | | |
| `c0fc732` | 150 | 150 | | | |

Of the first form's 14, five were one bug: an old file that was changed through a second hard link was not undone. The refusal, and three later ones, took a file that the new run had
made and then renamed for one that it had only looked for.

## Wrong guesses

- The other 9 wrong results and the 3 crashes were the generator's. It changed the argument and gave no `--job`, which starts another job, as it must for `run.py 1` and
  `run.py 2`. It now names the job. The old rules' row has that fault too, so it overstates them by about a tenth.
- One seed was refused because a task wrote an undeclared file while another call that declares it was pending. That is a stated refusal, with or without a stop, and
  depends on timing. The step now waits first.
