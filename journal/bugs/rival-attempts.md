# A second attempt read the first one's half-written cache

- **Found by** a model-run test of the core, before 0.3.0 was released.
- **Showed** with no fault: a task that built a missing table in `~/.cache` was overdue, so it was started again elsewhere.
  That attempt found half a table, finished first, and counted. The first was killed, so the table stayed short.
- **Cause.** A function was raced unless an earlier call had been seen to have outside effects. That is a guess: caches,
  compiled code and the overdue call's own effects were not seen.
- **Fix.** Racing was taken out, until [twins](../twins.md) could fence both attempts. Slow nodes are still noticed and avoided.
- **Test.** `tests/simulator/test_laggards.py`.
- **Cost.** A sync waits for what a slow node has started, as in 0.2.0, for two rounds until the node is known to be slow.
  The figures in `journal/stragglers.md` were measured with racing.
- **Tried**, on paper: watching caches too leaves connections made in C; killing the first attempt before the second
  starts leaves the half-written table.
