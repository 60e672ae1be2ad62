# A mapped output that met full disks was the task's crash

- **Found by** a model-run test of the core.
- **Showed** as `TaskCrashed`, which a script can catch, from a task whose `np.memmap` fitted no node's disk. With `tofile` the job
  stops, resumably.
- **Cause.** The kernel refuses such a write by SIGBUS, and the node counted every SIGBUS against the task.
- **Fix.** The template looks at the disk before it removes the dead worker's files. If it is full, the unit comes back as any
  other that found no room.
- **Test.** `tests/promises/test_unseen_writes.py`.
- **Cost.** One more field in the template's `Exited`.
- **Still the task's,** the eighth time: SIGBUS from a quota, or from a file with no name, whose room is free once the worker is dead.
