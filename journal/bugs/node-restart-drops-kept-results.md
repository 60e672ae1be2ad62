# One node's restart drops kept results

**Found by** a model-run tester of the operator's tools.

**How it showed.** Of three nodes, one had a store of 4 MB. A large one was stopped, and repair filled the small one.
The head then dropped a kept job of 5 MB, though the other large node had ample room and no job was running. All 12
results were made anew.

**Cause,** from reading. `surplus` in `head/kept.py` counts only live nodes. If fewer than two of them have room, it
judges by the low ones alone, at once, and drops each kept job that has bytes there. The caretaker's repair is what
makes the small node low.

**Open.** `tests/open_bugs/scripts/node_restart_drops_kept_results.sh` shows it.
