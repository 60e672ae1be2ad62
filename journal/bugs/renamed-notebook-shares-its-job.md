# A renamed notebook shares its job with the next new one

**Found by** a model-run tester of clients and connectors.

**How it showed.** On a Jupyter server, `Untitled.ipynb` was renamed. The next new notebook's `import tessel` raised
`Busy`. After a kill of the first kernel, the new notebook instead took its rows out of a shared table, saving a copy
with no word in any cell. The renamed one, when opened again, added its rows twice.

**Cause.** `startup.notebook_options` names the job by `JPY_SESSION_NAME`, which is fixed when the kernel starts.

**Open.** `tests/open_bugs/scripts/renamed_notebook_shares_its_job.sh` shows it.
