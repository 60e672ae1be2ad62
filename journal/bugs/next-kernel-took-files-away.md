# The next kernel took a killed one's files away, in silence

- **Found by** a model-run tester: `next_kernel_takes_last_ones_files`, `servers_log_refuses_next_kernel`.
- **Showed:** After a kill, a kernel that ran only some cells ended with the last one's results gone. If Jupyter's output went to a file, it
  could not start.
- **Cause:** An unchanged notebook passed for an unedited script, whichever cells ran. The kernel's echo to the server's log counted as the
  job's change.
- **Fix:** Every kernel is an edited script. The import says what it has undone, and how to have it back. The server's log is exempt. We
  kept the undo at the import: without it, cells that run again after a kill would update files twice.
- **Cost:** A cell that is run again only in a third kernel repeats its update, as under plain Python.
- **Test:** `tests/insight/test_notebook_files.py`.
