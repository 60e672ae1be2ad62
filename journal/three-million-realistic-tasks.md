# Three million realistic tasks on 51,200 slots

**The problem.** Only independent sleeps had run on 800 machines. `bench/fleet/members.py` is member-major, with a
history file and its reader for each step, and then an accumulated field, a renamed restart file and a printed line.

## The roofline

Prices are CPU time on a machine with a load of 40 to 150 on 32 cores, so a quiet one may halve them.

| Limit | Price | For 187,500 members of 6 steps |
| --- | --- | --- |
| The script | 1.3 ms a member: 16 calls and 4 lifted operations. The rename is a quarter. | 245 s in all |
| Filling the slots | One member for each | 67 s, of which half is lost |
| The last member | It is called when the script ends, and has a whole chain to run | 245 s, plus 110 to 250 s |
| The master | About 0.25 ms a step in bundles, and 15 µs a call | 55 to 70% of a core |
| The fold | One node fetches and adds each log: a guess of 0.2 ms | 35 s, nearly all after the last step |
| Links | 2 kB a step, twice | Nothing. Handshakes take about 2% of a node's core. |

So with 400 s of work for each slot, the slots are not the only limit: the script's time and the slowest late chain
add up to about as much. That is why members have 6 steps. With 12, the run took 634 s on paper, for
an ideal of 464. The field is added once for each member, and every 50th restart file is kept, for the same reason.
Adding at every step would make the fold 4 minutes long, since its order is fixed and early members end late.

## A cluster on paper

Stand-in nodes run every task's code, and twelve cores could do 1,300 tasks a second of this script. So
`bench.fleet.paper` gives the real master 800 nodes that only keep time, and charges the master's own CPU to the clock.

| Steps of 16 s, 140 s into the run | Slots busy | Tasks done | Units | Memory of the model |
| --- | --- | --- | --- | --- |
| A bundle holds 25 core-seconds, so one or two steps | 77 to 91% | 295,000, and none in the last 20 s | 228,000 | 758 MB |
| **A long piece counts for an eighth** | 95% | 521,000 | 51,000 | 380 MB |

A unit's assumed cost was said to be several times the true one. With files, readers and several extents it is not.
Assuming four times as much also widens bundles, but makes a worker's unit 100 s long, and was stopped early. A piece
waits up to 5 s for its bundle, so the discount applies only while pieces end more than a thousand times a second. That
leaves smaller jobs as they were. I expected it to shorten the last chains too, and it did not: 567 s against 566.

| The whole run on paper; the ideal is 468 s | The script ends at | Time | Share | Master's CPU |
| --- | --- | --- | --- | --- |
| The default window, 768 MB | 321 s | 567 s | 82.5% | 325 s |
| A window of 1.5 GB | 226 s | 504 s | 92.9% | 301 s |

These halve the master's CPU time, for the machine's load. The model itself took up to 1 GB, with no collector, so it says
little of the master's memory. On a sixteenth of the size the master's own objects took 10 MB, or 15 before the ready
queue was cleared of stale entries. That suggests 160 MB, beside the mapped pages, which may reach a quarter of the window.

## What else grew

- **The script** kept two set entries for each replaced version of a path, since only dropped versions were reported to
  the tables that track them: 1.4 kB a member of 12 steps. What remains is the log of calls, which is compressed past 20 MB,
  and 24 bytes for each unsettled rewrite.
- **The observer** scanned the newest 4,096 tasks for each of 64 chains, a tenth of the master's time. It does so once.
- **A fold** went to whichever node had its largest log, where it had to shake hands with every other node again. A unit
  with many small inputs now follows the link before it. This was not measured by itself.

The guess had been that pending paths and printed lines would fill the script's memory. With one name rewritten and few
files kept, they do not show in a profile. Keeping every member's file was not run at full size.
