# Each node shares its own cores

**The problem.** Thirty users need max-min fair shares, with no central work per task.

**Options.** The starting design has the heads grant slots to jobs, packed on few nodes each. The
simpler one, which is built, has no grants: every master may use every node, a node gives a free core
to the user who has the fewest there, and tells each master what it can count on. There is no state to
rebuild after a failure.

**Measured**, once, on 4 nodes of 32 slots on one machine: eight users with 1,250 to 3,000 tasks of
200 ms each held 15.7 to 15.9 slots, against a fair 16. All finished in 28.2 s, against an ideal 26.6.
A ninth user's first task ended 0.6 s after its call.

**Not measured, and likely to need grants.** With 30 jobs on 800 nodes, each job has two slots on every
node. That is 24,000 connections, 30 template processes a node, and almost no locality or batching.

**One master's reach.** A unit costs the master 130 to 180 µs, so units grow with the cluster to keep
their rate near 2,000 a second. On 16 nodes of 64 slots on one busy machine, 409,600 independent 50 ms
tasks reached 96% of ideal. As 4,096 member-major chains they reached 84%: for the first two seconds
the script had not yet submitted enough members to fill the slots.
