# A mode inside a generic alias is misread

**Found by** a model-run tester of clients and connectors.

**How it showed.** With `type Maybe[T] = T | None`, a `Maybe[ReadWrite[list]]` was refused as only read. `Pair[ReadFile,
WriteFile]` "mixes access modes".

**Cause.** `modes._leaves` takes any unknown origin for a container, and does not substitute an alias's parameters.

**Open.** `tests/open_bugs/scripts/mode_inside_generic_alias.sh` shows it.
