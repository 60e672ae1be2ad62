# A second process pool does not wait for earlier calls

**Found by** a model-run tester of clients and connectors.

**How it showed.** A loop called a task and then started a pool, whose `glob` found nothing from the second turn on. A
process's text also came before an earlier task's. It shows with `forkserver` on 3.11, 3.13 and 3.14, and with `spawn`
on 3.11 and 3.13.

**Cause.** `Watcher._spawn` runs on the audit events in `hooks.SPAWNS`. A running fork server raises none, and
`fork_exec` seems to raise none before 3.14.

**Open.** `tests/open_bugs/scripts/second_pool_misses_outputs.py` shows it.
