# Crews: coupled tasks without the master

**The problem.** In `stencil`, each 1 ms task reads three of the row before, so no chain or batch forms.
Each task was a unit, which costs the master 130 to 200 µs, and each dependency took four hops. That gave
25% of ideal. A profile of the master is flat: the largest function, `describe`, has 5% of its time.

## Options

| Option | Verdict |
| --- | --- |
| Make a unit cheaper | Not built. With a flat profile, only compiling the master would halve it, and the four hops would stay. |
| Send one-task units ahead, and let nodes trigger each other | Not built. It saves two hops, but 16 units a row still cost the master over 2 ms, which caps the stencil below 50%. |
| Tiles or diamonds that need nothing while they run | Not built. A tile two cells wide halves the parallelism, and this stencil has none to spare. |
| Lanes that feed each other while they run, and commit as one | Chosen. |
| The same, with workers connected to each other | Not built. It saves one or two hops, but each worker would need a port, the key and TLS, and the simulator would not cover it. |

## How it stays safe

- A lane is an ordinary unit in program order. If an input is late or lost, the lane stops short, as a unit
  does when the watchdog cuts it. So cores need not be reserved together, nothing can deadlock, and no task
  runs twice for a wrong guess. Discarding a crew that did not finish would have been simpler, but would run
  tasks twice on a busy machine.
- Lanes read from each other in a circle, so they enter one ledger batch or are squashed together. The
  ledger's format is unchanged. Lanes that exchange nothing commit apart.
- A value that only the crew reads is not stored, once every reading lane has said that it ran to its end.
  `steady` therefore writes almost nothing, and its peak store stays under 15 MB.
- The cost: a task that runs far over its time holds up the commit of the lanes tied to it, unless its own
  lane can be split before it. A fault costs the whole crew, which is 0.4 to 2 s of work.

## Results

Share of ideal on 4 nodes of 4 slots, one run each on a busy 32-core machine, from a script that is not in
`bench/`. Tasks sleep 1 ms unless stated. The layout was written before any of these was run.

| Shape | Before | With crews |
| --- | --- | --- |
| Stencil, 4 wide | 36 | 64 |
| Stencil, 64 wide | 44 | 72 |
| Stencil, 500 wide | 77 | 73 to 79 |
| Stencil, 16 wide, 10 ms | 78 | 89 |
| Stencil, 16 wide, synced every 60 rows | 24 | 41 |
| Stencil, 16 wide, exponential times of mean 3 ms | 77 | 82 |
| Stencil, 32 wide, exponential times of mean 5 ms | 78 | 75 |
| Stencil, 12 wide, 2 ms, with a 200 ms analysis every 25 rows | 47 | 67 |
| Eight stencils of 4, written one after another | 32 | 48 to 58 |
| A chain with a 4 ms reader at each link | 35 | 54 |
| Fan-out and tree reduction, repeated | 32 | 58 |
| Wavefront, 24 wide | 42 | 65 |
| Random graph over 40 variables | 32 | 64 |
| Stencil, 1,024 wide, 50 ms, on 16 nodes of 64 slots | 41 | 64 |
| `halo` | 8 | 60 to 73 |
| `shared-mean` | 21 | 58 to 62 |

A stencil of 48,000 empty tasks went from 7.2 s to about 2 s: the layout keeps it in one lane.

What is left, in a 1.5 ms row of `stencil`: the sleep takes 1.06 ms, and the rest is the worker's checks and
up to three hops (worker, node, node, worker). Laying out and describing a crew costs the master about 11 µs a
task, while the crew before it runs.

## What was wrong at first

- **Uneven times with work to spare.** A fixed layout waits for each slow task, and plain units don't: 64%
  against 78%. Crews were compared with plain units as measured in the run's first 30 ms, which were slow. Now a
  crew that falls short of its own forecast has plain units measured again.
- **Two large states in one lane.** A large state can't be fed, so the first task's lane is its lane for good.
  Chasing a small halo put two tiles in one lane and left four lanes empty. A task with a large output now takes
  the freest lane.
- **Plain units queued behind lanes** waited for the whole crew, were then recalled, and spoiled the next crew.
- **Each sync ended the crews**, and the pause before the next try doubled every time.
