# Jobs lose each other's SQLite commits

**Found by** a model-run tester of clients and connectors.

**How it showed.** Three tasks of a batch array committed to one undeclared database from their calls. All ended with 0,
and it had 13 of 30 rows.

**Cause.** A call commits to a private copy. The check of its read (`paths/undeclared/checks.py`) and the later
overwrite (`Writes._make`) are not one step, and no lock spans them.

**Open.** `tests/open_bugs/scripts/array_loses_database_rows.sh` shows it.
