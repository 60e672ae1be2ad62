# A stall of the node's disk counted against a task's timeout

- **Found by** a model-run test of the core.
- **Showed** as `TaskCrashed` from a task with `timeout=3` that wrote six bytes while the node's file system was frozen for 8 s.
- **Cause.** The stopwatch charged every wait but those for a core or a reader.
- **Fix.** When a task with a `timeout` has a thread in an uninterruptible wait and none running, the node touches and syncs its own
  work folder. While that is over 0.25 s late, the task is not charged. A task that hangs on another mount still times out,
  since the node's disk answers.
- **Test.** `tests/runtime/test_stalled_disk.py`, with a stand-in for the stall, since freezing a disk needs root.
- **Cost.** At most one sync of a folder for each look at such a task. On a disk that never answers, the task waits as one with no
  `timeout` does.
- **Still charged:** the first 0.25 s of each stall and up to two looks, so a disk that is only slow can trip a short `timeout`.
