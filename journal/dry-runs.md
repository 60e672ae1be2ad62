# Dry runs

## The problem

Whether an edit costs a minute or a week showed only once the run had begun, and a run frees the results that it finds out of date.
Calls come from running the script, and its branches depend on results and files. So a forecast has to run the script, with both.

## The master

| Option | Verdict |
| --- | --- |
| The real one, with no dispatch | Opening the job fences a live run and ends a kept job's keeping, and attaching lets nodes free data. Each would need a switch, and a missed one loses results. Not built. |
| One that only reads | Chosen. It shares `Graph` and `Resume`, so the rules of skipping exist once. It asks every node for a value, as a peer may. |

A call that would run counts as settled, with no outputs. Otherwise the undeclared reads of skipped calls behind it would go unchecked. The
price is that a script which looks for such a call's undeclared output may take another branch, or poll for ever.

## The files

A resume starts from the job's first files, so a script that saw the stopped run's would make other calls. A private view, like a
task's, would touch nothing, but the script's process has none. So the dry run undoes the stopped run, is undone itself, and that first undo
is reversed. Contents, inodes and modification times come back. Change times and folders' times do not, and others can see the difference meanwhile.

Reading the undo code showed one way to lose data: replaying a program moves its large outputs out of the stopped run's leftovers, and those
would have gone with the dry run. It copies them instead.

Rehearsals for `--check` end at `tessel.untracked`. A dry run logs and undoes those paths, or it would be of no use to such scripts.

## A wrong guess

The first test expected old members' `Accumulate` calls to be skipped. The forecast said that they would run, to remake freed updates,
and the real run agreed. How many do depends on which were stored together, so the test now compares with the run that follows.

Ordinary runs pay nothing for this but one attribute look-up for each refused record.
