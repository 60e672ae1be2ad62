# Where the time goes: the ramp, the tail, and loops that wait

## The questions, written before the runs

1. The call, the master's graph and the tail are all cheaper on one machine. Does column A of [the baseline](0-baseline.md) now reach 85% on 100 real machines? If so, does column C, on 400?
2. Does run-ahead fill 1,700 slots with tasks of 10 s, within 8 GB on the script's machine? So many workers do not fit on one machine beside the scouts, and 27 machines hold them.
3. On the machines of column C, do the baseline's thirty jobs keep 90% of the slots busy, with each master under 15% of a core? On 100 machines a master had a fifth as many nodes to talk to.
