# `tessel.map` passes a placeholder to the task

**Found by** a model-run tester of clients and connectors.

**How it showed.** `tessel.map(partial(label, Placeholder, 2000), names)` gave `Placeholder-2000ocean`, under
`--sequential` too. With no optional parameter it raises `TypeError`.

**Cause.** `mapping.marked` puts a partial's arguments in front of the mapped ones.

**Open.** `tests/open_bugs/scripts/map_passes_placeholder_on.sh` shows it.
