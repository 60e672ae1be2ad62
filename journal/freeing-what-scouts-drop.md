# Freeing the states that scouts drop

**The problem.** A member that makes 50 steps with no wait stored all 50 states until the script got there. With 2,500 members under way, of 100 steps of 100 MB,
that is 50 TB in two copies, where the script itself would keep 0.5. Attempts may take only a part of the free disks, so run-ahead was held back instead.

Freeing them looks easy. But if the script then strays from the scout, it needs one. Lineage would make it again, and a task that is not repeatable would stop the job, all for a guess.

## Options

| Option | |
| --- | --- |
| Free whatever a scout drops, and leave strays to lineage | It also serves members that wait at each step. But a guess could stop a job. Not built. |
| Free only for functions whose trials gave equal results | Two equal runs prove nothing of the others. Not built. |
| **Free what is dropped between two waits, and adopt such a chain whole or not at all** | Chosen. The script has seen nothing of a chain that it strays from, so all of it can run again. |
| Send such a chain as one unit, and never store its states | It needs the same adoption, and would let attempts fuse and tour. But an outcome, its errors, its gifts and its guess at old files are each for one row. Not built. |

A group is adopted once every call of it is bound, only its own calls can still name each freed version, and nothing that it reads waits to be checked.
Otherwise a take-back could reach the middle of it. For the same reason, steps that use undeclared files keep their inputs, and so do a function's first calls, for their trials.

The master cannot see every wait of the script's. So it gives a group up 2 s after the last of its calls. After two such, it gives up all groups, and frees no more.
Without that, each member would have been found out in its turn, and run alone.

A stray now costs a whole member, where it cost one call, and a group gets no promises. So nothing under 64 kB is freed, and nothing at all until attempts
take a sixteenth of the free room.

## What the simulator found

Each of these could stop a resumed job whose tasks are not repeatable. I had foreseen only the last.

| Seeds | |
| --- | --- |
| 4 of 160, with the master killed | A reader that got no attempt, such as a task on a GPU, did not count as a reader. The version was freed under it. |
| None; found by reading | A maker could have its call's name while its reader had a provisional one. A resume then found only the maker. A group is now renamed in one batch. |
| 1 of 240 | A resume takes records one by one. If the scout had been wrong about a later call, the script had taken the first by then. |

I first accepted the last, as it needs a crash, a stray and unseeded steps, and the next resume gets through. The alternative has a sure cost: a crash loses the progress of
members that were under way with freed states. But a guess may cost cores, and may not stop a job. So the ledger *withholds* a maker's record until its group is adopted.
Renaming it away and back did not work, since loading never forgets a name.

## Figures

In the simulator, 64 members of 20 steps run on 16 slots, with room for one wave's states, of which attempts may take a quarter. They reach 98% of achievable speed,
and 20% with nothing freed (`tests/simulator/ahead/test_intermediates.py`). It was not timed on real disks.

Members that wait at every step still keep all their states, and are held back when the disks fill.
