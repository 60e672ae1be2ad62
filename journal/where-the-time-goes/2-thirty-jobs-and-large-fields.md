# Where the time goes: thirty jobs, and large fields

## The questions, written before the runs

One machine cannot hold thirty jobs' workers on many nodes, and its loopback prices no transfer. So, on 100 machines:

1. Now that a node has a budget, do thirty jobs finish with no node lost but those that are destroyed? A node meets as many jobs among 100 machines as among 400.
2. How far have members on nodes moved column B of [the baseline](0-baseline.md), and what does it wait for now?
