# A simulator that drives the real logic

**The problem.** The faults that break a promise need three things to go wrong within milliseconds.
Real processes give a few faults a second, and no replay.

**Options.** A model of the protocol would check the design and not the code. Running the asyncio code
on a virtual-time loop would cover more code, but uvloop, threads and child processes would all need
fakes. Instead the master, caretaker, node, store and records are state machines, and the simulator
supplies time, the network, workers and scripts. Packs are real files, so hole punching and trimming
are the real code; only what survives a power cut is modelled. Thresholds are scaled down, so that a
300-task script crosses all of them. A seed takes about 0.2 s.

In half the seeds a task gives another result on every attempt, and the checker traces each value in
the ledger back through the attempts that it read. That is what shows two attempts being mixed.

**What it found.** None of these had shown on real processes.

| Rate | Fault |
| --- | --- |
| 1 in 300 | A task that failed in mid-chain had no stored input, so resume ran done tasks again. |
| 1 in 400 | Three leaks: late mirrors, a caretaker's copies, and outputs that the master never heard of. |
| 1 in 2,000 | A unit's calls were out of program order, and a cut lost a finished output. |
| 1 in 8,000 | **Data loss.** The only whole copy was erased as surplus to three empty ones. |
| 1 in 12,000 | **A wrong answer.** A worker trusted a large file for ever once it had checked it. |
| 1 in 12,000 | A resume didn't wait for the node with the third copy. |
| 1 in 10,000 | A caretaker emptied a draining node of what a paused master then committed. |
| 1 in 20,000 | **Data loss.** A node lost its unsynced epoch in a power cut, and a replaced master erased a later run's pack as garbage. |

So a few hundred seeds are a regression test and no more. The two data losses have tests of their own.

**Where it misled.** A checker that is taught to excuse something can hide a fault: see `lineage.md`.
The last two rows were found only after a model-run review had made the checker stricter.

**Blind spots, closed later.** It had no tasks that crash their worker, no second job on a node, no
scripts that mix random and repeatable tasks, no disks of a fixed size, and no check that copies are on
different machines. Closing them turned up two faults: third copies could fill the reserves (`copies.md`), and two
copies on one machine were left so for two minutes although another machine was there.

**What it can't see.** Syncs of folders, the heads' own logic, and all the code that does I/O, the script's
side included. Review and the check on real processes found 15 and 13 faults, most of them there.
