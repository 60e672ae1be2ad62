# A resume drops a shared table's header

**Found by** a model-run tester of clients and connectors.

**How it showed.** Member 0 of an array wrote a header and a row, and failed. Member 1 added a row. After the resume,
with status 0, the table had no header. A notice said where the old one was saved.

**Cause.** `conflicts._Survey._finds_rows` takes the run's bytes out of a file that it made, and leaves the file for the
others' rows. The script then finds it there.

**Open.** `tests/open_bugs/scripts/resumed_member_drops_header.sh` shows it.
