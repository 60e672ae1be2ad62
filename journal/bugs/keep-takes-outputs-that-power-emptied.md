# `--keep` goes on from outputs that a loss of power has emptied

**Found by** a model-run tester.

**How it showed.** Tasks wrote, flushed and renamed their files, and the script skipped those that exist. Its machine lost power
after a barrier. The resume with `--keep` ended with status 0, no warning and three empty files, and the job's end erased the
nodes' good copies. After only a kill, or under `--sequential`, all four files are whole.

**Cause.** Published files get their names before their bytes are durable, and are flushed only as the run ends
(`paths/placing.py`). `--keep` does not check them against the ledger after a lost machine.

**Open.** `tests/open_bugs/scripts/keep_takes_outputs_that_power_emptied.sh` shows it.
