# Reading a Zarr store that tasks had filled was refused

**Found by** a model-run test of clients and connectors.

**How it showed.** The script made a store, tasks wrote a region each, and `open_zarr` stopped the run "at a later line".

**Cause.** Whether to wait is learnt for each line of the script. Zarr opens files on its own threads, which have no such
line, so they all shared one. Making the store had taught that one not to wait.

**Fix.** Those threads' uses count as the line at which the main thread is in Zarr. Such a line waits at its first use if
any task may write undeclared files, since its first file says nothing of the chunks that follow.

**Test.** `tasks-fill-the-regions-of-a-zarr-store`, in `tests/libraries/cases/stores.txt`.

**Cost.** One wait for each line that uses Zarr while such tasks are pending.
