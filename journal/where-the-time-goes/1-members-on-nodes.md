# Where the time goes: members on nodes, and bounded commits

## The questions, written before the runs

Modelled nodes price no workers, disks or transfers, and one machine cannot run 6,400 workers. So:

1. With real workers and links, does column A of [the baseline](0-baseline.md) still wait for the master, and if not, for what? That takes 100 machines.
2. Does column C now finish, and do its commits go on through a death every three minutes? That takes 400, and is tried only once A is good.
