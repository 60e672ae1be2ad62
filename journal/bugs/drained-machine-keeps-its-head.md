# A drained machine keeps its head, and nothing says so

**Found by** a model-run tester of the operator's tools.

**How it showed.** `drain --machine` printed only `Drained node0.` With that machine gone, `down` and `up` exited with
1, and no head served until `recover`.

**Cause,** from reading. `drain_nodes` in `cli/changes.py` and `_say_what_stays` look only at nodes. A head cannot move,
and etcd needs all three to start.

**Open.** `tests/open_bugs/scripts/drained_machine_keeps_its_head.sh` shows it.
