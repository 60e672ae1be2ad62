# The baseline against the final code

`04d3d5a` and `a03c617` ran alternately, three times each, with no warm-up, on an otherwise idle
32-core AMD EPYC (family 25) virtual machine: `taskset -c 0-19 python -m bench --runs 1 NAME`. Runs
are listed in order. A change counts only if the medians differ by more than the baseline's range.

| Case | Baseline | `a03c617` | Verdict |
| --- | --- | --- | --- |
| `flat`, done/s | 41,904, 45,208, 52,399 | 70,215, 58,401, 64,154 | 42% better |
| `flat`, calls/s | 52,850, 56,477, 64,281 | 80,721, 66,971, 78,032 | 38% better |
| `chain`, µs a link | 33.6, 28.6, 29.5 | 28.5, 33.6, 33.6 | Median 14% worse; the same range |
| `ensemble-50ms`, % | 86.8, 89.8, 94.5 | 96.8, 95.6, 95.8 | Every run better, by less than the range |
| `ensemble-5ms`, % | 85.7, 82.0, 84.3 | 89.4, 88.5, 87.6 | Better |
| `ensemble-1ms`, % | 69.3, 69.0, 72.4 | 75.7, 75.7, 73.2 | Better |
| `stencil`, % | 25.9, 26.3, 24.3 | 27.2, 25.9, 24.4 | No change |
| `broadcast`, s | 5.25, 4.00, 4.17 | 3.76, 4.03, 3.97 | No change |
| `roundtrip` p50, ms | 3.72, 4.13, 4.37 | 3.70, 4.31, 4.76 | Median 4% worse, within the range |
| `roundtrip` p99, ms | 4.87, 6.06, 5.93 | 5.41, 5.70, 6.27 | No change |
| `startup`, s | 0.78, 0.79, 0.91 | 0.84, 0.99, 1.02 | 26% worse |

## Which commit gave which figure

| Rows of `docs/performance.md` | Commit |
| --- | --- |
| Data but for `steady`, other paths, `broadcast`, `roundtrip` with and without etcd and TLS | `2216107` |
| The ensembles, `stencil`, `equal-chains`, `heavy-tail`, `steady`, `shared-mean`, `halo` | `ad0f2a1` |
| `flat`, the chains, `startup`, `call-cost`, three million tasks | `a03c617` |
| `resume`, with its three runs side by side | `e349838` |
| `overwrite`, `accumulate`, faults, `flat` with etcd and TLS | `b9f158d` |

Against `1425837`, alternately, in the order run:

| Case | `1425837` | `8d4f6e0` (slices and lanes) | `8d4f6e0`, a later sitting | `459d0b0` |
| --- | --- | --- | --- | --- |
| `outputs-objects-tls`, MB/s | 335, 405, 534 | 530, 807, 808 | 561, 908, 762 | 1,075, 1,089, 899 |
| `broadcast`, s | 4.36, 3.97, 3.53 | 4.01, 3.15, 3.39 | 3.11, 3.12, 3.47 | 2.18, 2.66, 2.18 |
| `hot-version`, s | 20.8, 13.2, 16.6 | 10.1, 11.1, 12.3 | | |

`hot-version` then took 13.9, 14.1 and 11.3 s on `2216107`, so its gain is not established. In one
sitting `roundtrip` had a p50 of 4.48 ms on `ad0f2a1` and 4.81 on `1425837`: most of the distance
to the page's 3.5 ms is the machine.

## What went against expectation

- **Call cost.** `call-cost.md` records 15.0 µs for a state object, a dict and a path: the best of 40
  bursts of 150 calls, on a family 26 processor. The mean of 10,000 calls on this machine is 57, 46
  and 45 µs, and 54, 43 and 43 µs of thread CPU time. The page quotes the means.
- **Starting uneven chains earlier showed no gain on real processes.** Seeds 0, 1 and 2 of
  `heavy-tail` gave 81.4, 86.8 and 84.6% before it and 83.3, 87.8 and 84.2% after, in separate
  sittings. Seeds 3 to 5 gave 84.1, 85.4 and 81.1% before.
- **The peers' figures move with the machine.** Against `bench/peers/results.jsonl`, Ray's actor link
  went from 181 to 272 µs, its calls/s from 12,539 to 6,623, and its round trip from 6.0 to 3.3 ms.
  So Tessel loses the p50 round trip here, and `chain-100mb` is 5.1 times faster than the actor here
  but only 3.4 times faster than the first figure.
- **`roundtrip` drifts** on both commits, from 3.7 ms to over 4.3 within a quarter of an hour.
  `b9f158d` gave 3.3 to 3.9 ms in another sitting.
- **Runs cut short by a time limit on the whole sitting:** the first of three of `producers`, and all
  three of `resume` when it ran beside the other three-million rows.
