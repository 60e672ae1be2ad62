# A kernel of the open bugs' scripts could lose its port

- **Found by** a developer's run of such a script, at a load of about 200.
- **Showed:** "Kernel died before replying to kernel_info", once. That is a broken set-up, which fails CI.
- **Cause:** `jupyter_client` picks five TCP ports and closes them, and the kernel binds them seconds later. Any other process may
  take one meanwhile. The dead kernel's output was not kept, but taking a port on purpose gives the same error.
- **Fix:** `tests/open_bugs/kernels.py` uses Unix sockets, as the notebooks' other tests do. No check has changed.
- **Test:** The five entries that source `notebook.bash`.
