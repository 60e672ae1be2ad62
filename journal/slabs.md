# Large accumulators

[The sweep](the-sweep.md) has since replaced slabs. Homes and rows remain.

**The problem.** Members that add a 2 MB field to one total at each step ran at 47% of ideal on one machine. On 32
machines they sent 5.6 times their data, and took 127 s for 3 s of work. Each field was mirrored as a file, fetched,
mirrored as a log, and fetched by the one node that ran the chain of replays. Fusing (`fusing.md`) removed the first
two. That left 2.0x sent, a peak of 13.4 GB for 5.1 GB made, and 44% of ideal.

## Options

| Option | Outcome |
| --- | --- |
| Partial sums on each node | 81% of the items had other bits. |
| One node is every writer's partner, and replays | A prototype sent 1.02x, but all through one link: 4% of ideal in a model of 51,200 slots. |
| Each slab has an owner, and gets its piece of every log | Not built. Links are used evenly only with as many slabs as nodes. Then 10,000 logs are 330,000 versions and extents for the master, and the number of a call's outputs, which is in its fingerprint, would depend on the cluster. |
| Each *batch* has an owner, and the accumulator visits them | Built (`core/homes.py`). Logs stay whole, and spread over any number of nodes. It works for any accumulator. But one core applies every byte: 0.9 to 1.1 ms a log. |
| The same, with up to eight slabs that visit in a wave | Chosen. A slab's replay reads only its part of each log: 0.17 ms. |

So the bytes are divided by time, and the arithmetic by space. A unit's logs may be for several homes, and its state
for none. So a unit may write to several packs, and is stored when all of them are. Steering whole units would have
needed no change to commits, but fails for bundles, for rows, and for a task with two accumulators.

## The script must know beforehand

The first idea was that logs would reveal, as they arrive, which parts they touch. That cannot help rows. The second
member's first year may go ahead of the first member's last only if the latter is known to touch another row, and it has
not run yet. Nor can a slab's replay, once submitted, ask for the other slabs. So the task's text decides
(`script/declared/updates.py`), and what it does not make plain is replayed whole.

The text does not show the operand. A slab is cut out only of a contiguous array of the full shape, or for a number,
and only if that operation and those dtypes have passed a self-test in the worker. Cuts are at multiples of 8,192
items: with cuts anywhere, complex `*=` differed, and so did `+=`, `*=`, `fmax` and `fmin` with NaNs and signed zeros.
Any other operand is applied to an array of the full shape, in which only the slab is real. That is as slow as
a whole replay, and gives NumPy's own loops and error messages.

One bad update fails in every slab, and two rows may fail at different calls. At first each was a failure of its own: a
script that caught one still ended with the next, and a later call's error could come first. Now the first to be reported
stands for all. It takes the error of the earliest call, after a wait for the replays that hold earlier logs.
It cannot wait past a task that wrote an undeclared file, which settles only once the script has survived the failure.
Then a later row's error may still be the one raised.

## What each change gave

256 members of ten 0.3 s steps, on 8 nodes of 8 slots of one machine. One run each, at a load of 30 to 100 on 32
cores, so the times say little. The running members' fields take 1.28 GB.

| | Sent | Peak GB | % of ideal | By year: sent | Peak GB |
| --- | --- | --- | --- | --- | --- |
| With fusing alone | 1.99 | 13.4 | 44 | 2.37 | 13.6 |
| Homes, parts, and batches of 32 or 8 | 1.07 | 8.1 | 76 | 1.19 | 3.4 |
| Members in program order | 1.06 | 3.0 | 77 | 1.19 | 1.25 |

The order was not foreseen. Longest-chain-first begins every member once four waves are left, so that they end
together, and then all logs wait for the first. While large logs wait, a chain now goes ahead only once it is
critical. Members whose paces differ keep the margin, since program order cost those up to 30% (`order.md`).

By year, the aim of six fields a slot was missed: 10 at best, and 18 at a load of 110. A field is held twice while its
batch fills, and until its replay is done. No run had a quiet machine, so how much of that is lag is not known.

## What failed

- **Batches of a fixed 128 MB** stopped jobs on small stores, which had run with 4 MB: a batch could never be
  completed. Batches must be the same in every run, so the first run notes the nodes' room in the ledger.
- **Mapping each log** cost a slab's replay 39 ms of CPU for 32 logs. A third was `marshal.loads`, which hands
  an audit hook a copy of all that it is given, here the array behind its header. A fifth was unmapping.
  With `pread` and a short header it is 5 ms. Values with a tree and large blocks still pay for that copy.
- **A history's reader left its unit** when a busy machine made it look slow, and the history was mirrored and
  fetched: 1.7 to 1.8x sent. While large logs wait, such readers now always join.
- **A reader of a small state** saves no bytes by joining, so each step and each addition was a unit of its own. While
  large logs wait, one that is no longer than the step joins too. 400 steps of 50 ms on 16 slots took 5.0 and 4.7 s
  without that, and 5.2 and 2.9 s with it, at a load of 80. The ideal is 1.25 s.

## Limits, by arithmetic

- Every slab's chain touches every log, so one accumulator takes about 6,000 logs of 2 MB a second. With 13 MB it
  is about a sixth of that, or 12 GB/s. Rows multiply that by the number in use, but are not cut into slabs.
- Each slab costs the master an edge for each log, hence no more than eight. There is one replay for every four logs.
- Before a function has been timed, nothing fuses with it. So a job of one wave mirrors its first histories: 1.14 to
  1.25x with ten steps.
- A pack that lives two minutes gets a third copy, so logs that wait longer move twice.
- Side packs pair a node with many others, so two deaths within one repair are likelier to lose a log. It is then
  made again.
