# Racing a slow node's tasks

**The problem.** A running task was always waited for. With a sync after each wave, one node that is ten times slower
makes every wave ten times longer, since it keeps getting its share. It also held second copies for its neighbour.

## Two attempts, one commit

1. *Squash the overdue unit and send it again.* Not built. It needs no new state, but a task that is merely long would
   lose its work, perhaps for ever.
2. *Let both run on into `commits`, and choose at the ledger.* Not built. Readers start on what has only *ran*, so each
   version would need two places, and two chains of speculation.
3. *Choose at the first whole, clean outcome.* Chosen. The second unit is what would be sent had the first been lost,
   and the loser is squashed before it has outputs, so `commits` gained one line. Any other news (a cut, an exception,
   a crash, a lost node) makes that attempt give way. So a collision between the two cannot fail a task, and no partial
   outcome has to be reconciled. A unit gets one race, or two attempts that both fail late would relay for ever.

The one thing that the graph keeps by task and not by attempt is `floor`, for undeclared reads. Rivals carry their own.

## Slow node, or long task?

A multiple of the mean cannot tell: with Pareto times of shape 1.5, one task in 15 takes twice the mean. The greatest time
so far would include the slow node's own. So each node keeps a fading maximum for each function, and the median over
nodes is the yardstick. Nothing is raced while over a quarter of the nodes are behind, which covers a model whose steps
all grow longer.

The master does not know when a unit starts: it may be queued, or fetching. A message at each start would cost every
unit, and recalling to find out would restart a long fetch for ever. So the master asks, only about overdue units, and
silence counts as running. Asking about a bundle dissolves it.

A slow node simply has no *open* cores, as if another job's long tasks sat on them. Recalls, borrowing and the choice
of idle nodes then needed no change. The first offence does not bench it: after a mere hiccup, waves that need every slot
would take two rounds for as long as that lasted. Its trial needs no probe either. It gets leftover work, which is
raced as soon as a core idles, so a trial costs a wave nothing.

**What failed.** Clearing a node at first also forgot its offences. The benchmark's stop signals missed newly forked
workers, so the node looked healthy now and then, and never earned a long rest: 127 second attempts, and the slowest 1%
of syncs took 141 ms. With the benchmark mended and offences remembered: 16, and 61 ms. The two were not measured apart.

## Which tasks are private

The view's library would see connections and writes from compiled code too, but C is at its limit. An audit hook in Python
would run for every `id()` of the encoder. So workers use the script's filter in C, which passes on a dozen events.
Nothing watches untracked paths, and two writers of one HDF5 file would ruin it, so any untracked path turns racing off.

## Figures

One run each, on a shared 32-core machine with a load of 25 to 110. Tasks sleep in slices; the slow node is stopped for
90 ms of each 100. Ten waves of 0.5 s tasks on 16 nodes of 2 slots, in seconds:

| Name | Calm, s | One slow node, s | Over calm | The same on 0.2.0, s |
| --- | --- | --- | --- | --- |
| `waves-narrow`: 24 tasks a wave | 5.7 | 7.1 | 1.24 | 35.1 |
| `waves-full`: 32 | 5.4 | 11.0 | 2.03 | |
| `waves-wide`: 128 | 22.1 | 25.9 | 1.17 | 36.7 |

With only the workers stopped, the narrow waves took 6.4 s against 5.4, and the wide ones 25.7. Under that load, the slow node's
tasks were about seven times longer, not ten. The simulator's are ten times longer, and both widths stay under 1.4.

A wave of one task a slot cannot come under 2: 30 slots need two rounds for 32 tasks. Only sharing cores would do better.

A silent node's tasks are raced within 0.7 s, but `recovery-silent` gains nothing: its neighbour's outputs still wait
for their second copy until the node is declared dead.

False alarms, in the simulator, of 200 to 2,300 steps a run: 0.8 with log-normal times, 1.5 with Pareto times.
`heavy-tail` raced 1 of 2,600. Of six calm runs of equal tasks, one raced one task, at a load near 50; the cause was not traced.

The promise check's tasks write their history to a temporary folder, so they are never raced. A build that took all tasks
for private and raced at a tenth of the usual time had over 400 races in 30 faults, with undeclared files, and no violation.
