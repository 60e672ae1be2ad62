# Where the time goes: thirty jobs, and large fields

## The questions, written before the runs

One machine cannot hold thirty jobs' workers on many nodes, and its loopback prices no transfer. So, on 100 machines:

1. Now that a node has a budget, do thirty jobs finish with no node lost but those that are destroyed? A node meets as many jobs among 100 machines as among 400.
2. How far have members on nodes moved column B of [the baseline](0-baseline.md), and what does it wait for now?

## The runs

Machines and limits are the baseline's. The code is `2dca680b`, and for thirty jobs it also has the change of the budget below. Each column is one run.
The thirty jobs have an eighth of the baseline's members, half of them import xarray, and they come from four machines of eight cores.
Times are seconds, and triples are half of the machines / 90% / the last. The baseline's figures are in brackets.

| | B. With data | Thirty jobs |
| --- | --- | --- |
| Nodes x slots | 100 x 64 | 99 x 64; a script killed at 90, and a death at about 100 |
| Members x steps | 12,800 x 12 of 5 s, with 1 MB each | 16,013 x 6 of 12 s |
| **Took; limit** | **170; 120: 71%** (348: 35%) | **274; 182: 66%**. The longest member is 150 |
| Answers | Right | All thirty right |
| Nodes lost, but for the one destroyed | None | None |
| Last call made | 17 (38) | 5 / 7 / 9 |
| First step | 2 / 4.5 / 13 | 7 / 13 / 27 |
| Slots full | 19 / 23 / 40 (27 / 50 / 197) | 18 / 26 / 43 |
| Last step | 146 / 148 / 154 (237 / 251 / 267) | 244 / 260 / 273 |
| The scripts have their numbers | 169 (345) | 192 / 242 / 273, by script |
| Up to the 90%: slots in a step | 79% (50%) | 70% |
| While there is work: slots in a step | 95%, with two machines' records missing | 86 to 99%, with one's missing |
| Workers' core: user, kernel, stolen, idle | 28, 29, 8, 35% | 31, 24, 8, 38% |
| Workers: disk busy; MB/s sent | 2%; 8.8 (13) | 1%; 0.1 |
| Master | 91% of a core while calls arrive, then 16 to 41%; 479 MB | 7 to 14% of a core each |

**B** sends about 0.9 times the bytes that it makes (2), and stores 48 GB at its peak (85). It loses 13 s in the ramp, 10 in the drain, and 16 between its last step and its numbers.

**Thirty jobs** lose 16 s while templates load, on one core for 64 slots. Between 90 and 190 s the share in steps sinks from 96 to 86%, as small jobs end and their slots change hands.
The last 80 s are the drain: the largest jobs still start members at 190 s, and a member takes 72 s on average. No step ran twice but for the death and the kill.

## A first run killed thirty nodes

There, the scripts imported xarray under an `if`, below their first task. So the template had not loaded it, and each worker did: 72 MB and 2 s of CPU, 45 times on a node.
Within 100 s the kernel had killed 30 node processes. The budget stopped tasks at 90% of the node's 3,984 MB, but the system itself has 360, so the kernel came first.
It chose the node, since all processes there inherited the highest `oom_score_adj`, which leaves no room to raise the workers'.

A node that has over half of its size now takes its limits from what the machine can give it. With that, the same jobs ran for 85 s, and were then stopped. The kernel had killed one worker,
and no node. Four nodes had dropped out for a while: with 64 imports on its one core, one waited 210 s for 32 s of CPU. Such jobs are still several times slower, until a template can load what tasks import.
