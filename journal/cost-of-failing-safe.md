# What the fixes of lost data cost

0.4.0 against 326af282, three runs of each in turn, on an idle machine of 32 cores. The first two rows are `python -m bench NAME`.

| Workload | 0.4.0 | After |
| --- | --- | --- |
| `ensemble-50ms`, share of ideal speed | 95.6 to 96.1% | 95.7 to 95.8% |
| `own-files`, the same | 93.0 to 93.4% | 92.2 to 93.1% |
| 192 calls of 0.25 s that overwrite a cached work array, on 16 slots | 3.9 to 4.0 s | 6.9 to 7.0 s |

The last is the price of a trial for every call. Start-up, tiny tasks, notebooks with many files and the `syncfs` at a job's end have no figure yet.

## With the fixes of values, `Accumulate` and libraries

0.4.0 and 75b1a937 ran in turn, three times each, on 32 idle cores. The figures are median seconds of the whole command, which for
`python -m bench --runs 1 NAME` includes the cluster's start and the check of its answer. So they would hide a small cost for each call.

| Workload | 0.4.0 | 75b1a937 |
| --- | --- | --- |
| `flat` | 11.1 | 11.2 |
| `ensemble-50ms` | 11.0 | 10.4 |
| `startup` | 3.2 | 3.0 |
| `own-files` | 17.9 | 17.1 |
| `summing` | 25.3 | 25.6 |
| `summing-by-year` | 24.7 | 25.2 |
| `tessel run examples/ensemble.py` | 5.5 | 6.5 |
