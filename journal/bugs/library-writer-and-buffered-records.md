# What only Python's exit would have written

- **Showed:** A task's own `MemoryHandler` kept its records, and a library's writer kept its rows for an `atexit` handler. Both files stayed empty, with status 0.
- **Cause:** A task's handlers are dropped after it, and workers end without Python's exit.
- **Fix:** A log handler is flushed as it is dropped. A library's exit handler goes to the script, like the user's own, if it is a method of an object that only its registration holds.
  No later task can reach that object, so its state at the task's end is its state at the exit.
- **Rejected:** Running that handler at the task's end. One that removes a temporary folder would do so before the script had read it.
- **Left:** An object that the library also holds, that cannot be pickled, or that seems to hold a descriptor or an address: `librarys_exit_handler_never_runs`.
- **Test:** `task-leaves-records-in-a-buffer-of-its-own` in `tests/ambient/cases/loggers.txt`, and `exit-handler-writes-what-a-dropped-object-holds` in `tests/ambient/installed/routines.txt`.
