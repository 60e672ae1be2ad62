# Which readers share a unit

**The problem.** A unit followed one successor from each task, and stopped at 2 MB of outputs or 2 s. Every other
reader was a unit of its own, so its input was stored twice and often fetched. A model year of `fortran` has 13 lifted
operations, which each waited for a slot. And 32 members that step a 13 MB state, and add a 3 MB file to a total,
took 27 s for 3 s of work, with 20 GB stored at the peak.

## Options

1. *Run lifted operations in the script, or on the master.* Not built. Their inputs would have to be stored and
   moved, which is the cost.
2. *Take every sole reader, guess 0.5 s for unmeasured kinds, and end units at 30 s.* A prototype cut a run on
   120 Mbit/s links from 70 s to 7.5 s. But it lengthens critical chains, and leaves a long uneven end.
3. *Take a reader when that pays.* Chosen (`core/fusing.py`).

| Reader | Joins if |
| --- | --- |
| A lifted operation whose kind averages under 10 ms | Always, up to 64 for each link |
| Another task | It is under a twentieth of the link's time |
| The one with the most work behind it | The unit is within its time: 100 times that of storing what is handed on, at most 30 s (at first 50 and 15; see [bounds in bytes](bounds-in-bytes.md)) |
| A side reader | It takes less than storing its input would; or less than 50 times that, if the chain has slack and no core idles |

Storing is priced at 50 MB/s a core. That is a guess, and measuring it would serve slow links better. While cores
are short, a unit is also at most √(storing time × time left), where storing costs as much as an uneven end.
Outputs that must be stored anyway still end a unit, at 2 MB or four times the state, so small stores keep working.

Nothing changes in how a unit commits: it is done when all that outlives it is on two nodes.

## Two traps

- A reader that fails needs its inputs for the next try, and an unstored one is made again. That must not cost
  a second run of a 20-minute model. So the outputs of a task over 1 s are stored even for readers in its own unit,
  unless storing takes a fiftieth of its time, or the whole unit is under 2 s.
- The watchdog reported the calls that it handed over as all equally long. A rename before a model step would be
  measured at 0.2 s, and stop being light. It now reports their real times.

## Measured

One run each, on 16 slots of a busy machine:

| | Before | After |
| --- | --- | --- |
| 32 members x 30 steps of 50 ms, 13 MB states, 3 MB added to a total each step | 27.1 s, 20.4 GB | 9.3 s, 7.9 GB |
| 32 x 20 updates of a 2 MB total, from small states | 7.2 ms each, 3.2 GB | 8.4 ms, 3.1 GB |

What remains in both is the accumulator's logs. They are stored twice, and wait until all earlier members have been
added. Fusing cannot help with that.
