# Judging resumes by random scripts

## Problem

Fixed tests of resumes passed while half of all random resumes were wrong: each test had been written for the rule that it checked. The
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

## Resumes, on 396c059d

A tester who wrote none of the code ran these on 7 cores, beside a CI run, at loads of 90 to 250. No limit or checker was changed.
Nothing failed, so there is no cause to give. The generator's runs did not finish.

| Check | Result |
| --- | --- |
| `python -m tests.resume.generator 420000 421000 --losses --jobs 6` | Seeds 420000 to 420578: 579 right, of 579. Stopped after 51 minutes, to free the machine for the final CI run. |
| The generator's plain seeds, from 430000 | Not run. |
| `examples/ensemble.py` on three nodes, killed twice and resumed | 3 right, of 3. |
| A notebook on a Jupyter kernel and three nodes, killed twice and resumed | 6 right, of 6. In 3, both kills came while tasks ran. |
| Tasks that are not repeatable and use SciPy, through faults | 7 jobs right, of 7, and one with only the last kill. |

**Seeds.** A stopped generator prints no total. It prints each seed that is not right, and keeps its folder, and it had done neither.
420579 was the lowest seed still running. The other 421 are not counted.

**The ensemble.** SIGKILL went to the script alone, to its process group, or to all its descendants, each time with three slots busy. Output and files equalled those of plain
Python and of `--sequential`. The last runs skipped 721, 576 and 762 of 3,432 tasks.

**The notebook** had declared and undeclared files, appends, a move, a SQLite database and an accumulator. Each cell's output and all 34 paths equalled
those of a line-by-line kernel, as did those of its cells under `--sequential`. In the first three trials, five of the six kills came with no task running,
since the tester waited for a file that appeared late. Three more trials had all six kills with three slots busy.

**The SciPy jobs** had 144 to 180 tasks with unseeded draws, and arrays of 8 or 24 MB. Each of six waves brought a new task, so that trials would go on after faults.
In all, they met 9 pauses of a node for 8 to 12 s, 14 kills of a node, and 10 kills of the script in mid-run. Each script was also killed after its last line.
Six had stores of 60 to 200 MB. One filled them, stopped with the documented message, and resumed with more room. In every job, each run's output was a prefix of the last run's,
every reader saw the bytes that its producer had printed, the files agreed with the output, and the last run ran no task.
Stores were limited by `--store-size`; a disk that is really full was not tried here.

**A replaced test.** The tester also read 13006d08, which changes `far_nodes_pause_is_not_timed.sh`, and found it as strict: the timeout, the pause and the verdict are the same.
It passed twice on 396c059d and failed twice on 0.4.0, and its control passed once on each. It no longer starts `mpirun` during the pause.
