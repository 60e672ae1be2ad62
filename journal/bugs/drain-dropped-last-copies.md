# `drain` dropped the last copies, left silent nodes running, or waited for ever

**Found by** a model-run test of the operator's tools.

**How it showed.** Two nodes that were down held both copies of a stopped job's outputs, and `drain` said
"Drained". A node that hung during its drain woke, ran tasks and outlived `down`. With an `unknown` job,
`drain` never ended.

**Cause.** Nothing was checked, or done, for a node that was not ready. Only recorded jobs get a caretaker.

**Fix.** For nodes that are down, `drain` runs a caretaker's pass for each stopped job and needs two whole
copies of every pack; for a running job it waits until the master counts no short pack. It stops the nodes
through the launcher, and heads turn away a process that was drained while it was silent. An `unknown` job is
named in a refusal.

**Test.** `tests/cluster/test_drain.py`.

**Cost.** Draining a dead node waits for repair, and is refused while any job has lost outputs. Heads forget a
silent, drained node when they restart.
