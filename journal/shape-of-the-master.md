# The master's shape

**The problem.** The master had no sockets of its own, and the simulator ran it. But it was one object graph. Its imports
were acyclic only because 13 callbacks were assigned after construction, task states were written at 14 places in five
files, and seven files sent to nodes. Adoption, and several other changes at the same time, would each have added to that.

**Effects.** Returning them from every method would have threaded lists through four levels of calls. So the parts share
one outbox, and `advance` returns its `Step`. Connections flush once a turn of the loop anyway, so nothing leaves later.

The spool is the exception: the core calls it directly. Erasing an extent and asking whether it is there happen within
one step, and with a deferred erase the script could be given a file that is about to go.

**Callbacks.** They were of three kinds.

| Kind | Became |
| --- | --- |
| A lower part has news for a higher one: tasks are ready, extents dead, packs changed | A list that the higher part takes |
| Something must follow an append | `on_appended` returns the batch, and the master acts on what is in it |
| Two parts shared state with no owner: the units that nodes have | `Underway`, which both use |

**States.** `Graph` alone changes them, against the table in `core/tables.py`, and the count of ready tasks follows from the
transitions. To the type checker the column is read-only, so a write elsewhere does not pass. We expected a check of each
transition to cost too much. A run of tasks is checked with one `bytes.translate`, and it does not show. Two places set
tasks to WAITING first and requeued them later; that step turned out to be needless.

**Speed.** The master's CPU time for a task, in three runs in turn on a machine that others used:

| Microseconds | Before | After |
| --- | --- | --- |
| 400,000 independent tasks | 7.0, 7.8, 7.7 | 7.7, 7.6, 7.8 |
| 50 chains of 2,000 | 10.8, 10.3, 10.3 | 10.2, 9.3, 9.8 |

A call with named fields takes 126 ns to build and encode, against 64 ns for a tuple, and the same to decode. That is
under 1% of a task.

**Keeping it so.** `lint-imports` forbids the core Tessel's own networking, and ruff forbids it `time`, `socket`, `asyncio` and threads.
`lint-imports` could not do both: with external packages included, it takes each compiled module for an import of `tessel` itself.
