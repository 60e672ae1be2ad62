# `discard` kills the same command's run on another cluster

**Found by** a model-run tester of the operator's tools.

**How it showed.** A script stopped on its embedded cluster, and was then run on a named one. `tessel discard --all` of
the embedded job killed the running script and dropped its undo log. Its resume was refused, with the files half
updated. The originals were saved. A stopped job on the other cluster loses its log too.

**Cause,** from reading. `discard` in `cli/job_commands.py` finds the undo log by folder and title alone. `undo.discard`
ends that log's last run and closes it, whichever job it now belongs to.

**Open.** `tests/open_bugs/scripts/discard_kills_other_clusters_run.sh` shows it.
