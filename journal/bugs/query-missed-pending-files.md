# A DuckDB query left out pending outputs

**Found by** a model-run test of clients and connectors.

**How it showed.** `duckdb.sql("select sum(v) from 'out/m*.csv'")` summed only the members that were on disk, with no error.

**Cause.** Text that a library gets was taken for one path. DuckDB finds the path inside it, and lists the folder unseen.

**Fix.** In text that looks like a query, each quoted name in the place of a table is synced too (`files/queries.py`).

**Tried.** Taking every quoted part of any text with `from` in it made loops serial: a model-run review showed that with
`where file = 'o3.nc'`, and with a data set's history.

**Test.** `a-query-names-pending-outputs`, in `tests/libraries/cases/stores.txt`. A shell stands in for DuckDB there.

**Cost.** One search of each text that a library gets. A view or a lazy frame that was defined before the calls, and is
read after them, still misses their files.

**Superseded.** Libraries' reads are now [seen at libc](../one-observer.md), and no text is searched.
