# `run --slurm` with hundreds of nodes

**The problem,** from reading: at 800 nodes, the login machine would run 800 nodes that have lost their allocations (15 GB and 5,600 threads), the run would list 1,600 folders and test 800 locks
twice a second, and ask `squeue` once a second. With `-N 100` in place of 800 jobs, each death ended 100 nodes.

| For the login machine | Verdict |
| --- | --- |
| Many nodes in one process | It saves the memory, and twice the live outputs would still pass through that machine. |
| Run a few at a time, as the master needs them | Lineage, repair and a resume all take a silent node for a lost one. Each would need to know of resting nodes. |
| Refuse a large `--max-nodes` | Many give a loose limit for a small job. |
| **Keep to 128 there, and say so** | Chosen. Inside a batch job there is no limit, and `up --slurm` never had the problem. |

A round now looks at 32 allocations' folders, in turn, and every 64 allocations add a second between looks at the queue. At first every 16 did. The pause then grew as fast as the jobs
were submitted, so the first to start was not noticed for 30 s. An allocation looks at its own two files less often as it ages, down to once in 15 s.

An allocation of three machines or more has `--no-kill`, and goes on while it has most of them. A smaller one is often a single call's team, and is replaced whole. Its dead machines still count against `--max-nodes`.

**Tests.** `tests/cluster/test_many_allocations.py`, with a simulated Slurm, and one test in `test_demand.py` with a real one of three machines. No real site was used.

**Not done.** Each node is still a job of its own unless the user gives `-N`. A larger default would queue for longer, and some partitions would refuse it.
