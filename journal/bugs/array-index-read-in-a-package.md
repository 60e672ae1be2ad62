# An array's index is missed in a package

**Found by** a model-run tester of clients and connectors.

**How it showed.** The index was read in `model/settings.py`, and member 1 undid stopped member 0's row. With a loop
over variables' names, a second member was refused on an embedded cluster, and ended the first on a named one.

**Cause.** `variables_read` in `script/start/software.py` searches only the files beside the script, and only for a
literal name.

**Open.** `tests/open_bugs/scripts/array_index_read_in_a_package.sh` shows it.
