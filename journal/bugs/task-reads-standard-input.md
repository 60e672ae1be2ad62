# A task found the script's standard input empty

**Found by** a model-run test of users' reports.

**How it showed.** Under `tessel run job.py < deck`, a model summed nothing, with status 0.

**Cause.** Workers read `/dev/null`.

**Fix.** While text waits on the script's input, a worker's is an empty file whose time of access shows a read, which
is refused. Tasks still cannot read the text.

**Test.** `tests/ambient/cases/differences.txt`

**Cost.** One `fstat` for each task of such a script. A launcher that forwards its input is refused too, unless it is
given none.
