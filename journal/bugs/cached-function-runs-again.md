# A cached function wrote or printed again in each worker

- **Found by:** a model-run test of values in memory
- **Showed as:** A row for each worker in a file, and repeated lines for an entry whose key was the script's own
  object.
- **Cause:** Each worker fills its own cache, and only entries with constant keys travelled.
- **Fix:** A fill tells which files it appended to, and a second fill of the entry that appends to the same one is
  refused. The script's newest eight entries whose keys are its own objects travel in the call, whose one encoder
  keeps their identity.
- **Test:** The cases `cached-function-adds-a-row-*` and `cache-is-keyed-by-an-object` in
  `tests/script/cases/written.txt`.
- **Cost:** Each call sends those keys and results. An audit hook sees each `open` in a worker.
- **Left:** Entries with such keys that only tasks fill, and rows that compiled code or a program adds.
- **Tried:** With no limit on size, a model-run review showed a large object going with every call. It is now 128 KiB.
- **Narrowed:** A model-run review found that a cached loader's debugging log in the temporary folder was refused. An
  untracked file now counts only if the script got it from `mkdtemp` or its like, since any task's effect on the
  others may repeat. The tests are `cached-function-logs-to-an-untracked-file` and
  `cached-function-adds-a-row-in-a-temporary-folder`.
- **Tried and undone:** Refusing a shell command that ends in `>> name`. A model-run review showed correct scripts refused, since
  `make -s >> build.log` and `model 2>> errors` often add nothing.
- **Not tried:** Hiding prints by an object's contents would lose the lines of equal but separate objects, and an argument's identity
  does not reach a task.
