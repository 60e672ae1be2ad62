# Release 0.1.0 against the final code

`1425837` (0.1.0) and `ed36be8` ran alternately, three times each, with no warm-up, on an otherwise
idle 32-core AMD EPYC (family 25, model 1) virtual machine:
`taskset -c 0-19 python -m bench --runs 1 NAME`. Runs are listed in order. A change counts only if the
medians differ by more than 0.1.0's range. Later commits were not measured.

| Case | 0.1.0 | `ed36be8` | Verdict |
| --- | --- | --- | --- |
| `flat`, done/s | 53,070, 61,579, 56,288 | 140,941, 136,297, 116,983 | 2.4 times as many |
| `chain`, µs a link | 32.9, 28.5, 34.9 | 30.2, 38.1, 42.8 | Median 16% worse, by less than the range |
| `chain-in-place`, µs a link | 41.3, 34.2, 43.4 | 33.8, 37.9, 48.4 | No change |
| `chain-100mb`, µs a link | 63.2, 52.7, 67.6 | 55.5, 60.3, 65.4 | No change |
| `ensemble-50ms`, % | 96.6, 96.4, 95.2 | 97.7, 97.5, 97.4 | Every run better, by less than the range |
| `ensemble-5ms`, % | 89.2, 89.5, 87.4 | 92.2, 92.8, 92.1 | Better |
| `ensemble-1ms`, % | 74.8, 75.7, 73.4 | 79.1, 79.3, 78.1 | Better |
| `stencil`, % | 24.3, 26.2, 24.7 | 47.9, 50.9, 48.4 | Twice as fast |
| `roundtrip`, p50, ms | 3.80, 3.54, 3.08 | 2.96, 3.25, 3.82 | No change |
| `roundtrip`, p99, ms | 5.82, 5.38, 4.55 | 5.01, 5.96, 5.21 | No change |
| `startup`, s | 1.00, 0.85, 1.01 | 0.76, 0.79, 0.78 | 23% better |
| `call-cost`, state object, dict and path, µs | 47.4, 50.4, 52.5 | 19.9, 25.3, 21.2 | 58% better |

These were not alternated: `a03c617` and `e349838` ran in earlier sittings, and `submit` then shared
the machine with other rows. Figures are medians.

| Case | Earlier | `ed36be8` |
| --- | --- | --- |
| `submit`, calls/s | 38,460 | 96,784 |
| `resume`, s | 62.8 | 31.8 |
| `backlog`, MB | 299 | 551 |
| `backlog-32mb`, MB | 245 | 304 |

## Which commit gave which figure

| Rows of `docs/performance.md` | Commit |
| --- | --- |
| All that have no † | `ed36be8` |
| `hot-version` with and without a kill, `producers`, other paths, `roundtrip` with etcd and TLS | `2216107` |
| `steady`, `halo` | `ad0f2a1` |
| `flat` with etcd and TLS | `b9f158d` |

## Large transfers

Against `1425837`, alternately, in the order run:

| Case | `1425837` | `8d4f6e0` (slices and lanes) | `8d4f6e0`, a later sitting | `459d0b0` |
| --- | --- | --- | --- | --- |
| `outputs-objects-tls`, MB/s | 335, 405, 534 | 530, 807, 808 | 561, 908, 762 | 1,075, 1,089, 899 |
| `broadcast`, s | 4.36, 3.97, 3.53 | 4.01, 3.15, 3.39 | 3.11, 3.12, 3.47 | 2.18, 2.66, 2.18 |
| `hot-version`, s | 20.8, 13.2, 16.6 | 10.1, 11.1, 12.3 | | |

`hot-version` then took 13.9, 14.1 and 11.3 s on `2216107`, so its gain is not established.

## What went against expectation

- **The backlog's memory rose**, and `backlog-32mb` now misses 300 MB. One likely cause is speed: all
  3 million calls are made in about 40 s and wait together, where at 38,000 a second under 2 million
  were made before tasks could run. That does not explain `backlog`'s spread, from 502 to 805 MB. It
  was not profiled.
- **Cheaper calls did not speed up the chains**, though `flat` more than doubled.
- **Starting uneven chains earlier showed no gain on real processes.** Seeds 0, 1 and 2 of
  `heavy-tail` gave 81.4, 86.8 and 84.6% before it and 83.3, 87.8 and 84.2% after, in separate
  sittings. Seeds 3 to 5 gave 84.1, 85.4 and 81.1% before.
- **The peers' figures move with the machine.** Against `bench/peers/results.jsonl`, Ray's actor link
  went from 181 to 272 µs, its calls/s from 12,539 to 6,623, and its round trip from 6.0 to 3.3 ms.
  So the p50 round trips are level here, and `chain-100mb` is 4.5 times faster than the actor here
  but only 3.0 times faster than the first figure.
- **`roundtrip` drifts.** On 0.1.0 alone its p50 has been anywhere from 3.1 to 4.8 ms.

## A gate that held nothing back

`backlog` makes 3 million calls wait behind one task that sleeps for 50 s. One run's wall time was
19 s. The task returned its own parameter, and Tessel reads that from the source, so no call waited
for it. The figures of 551 and 304 MB on `ed36be8` were of that run. Whether 0.1.0's 299 and 245 MB
were too was not checked. With a gate that holds, the default window gives 866 to 995 MB, and
`--window 32MB` gives 247 to 262. Where the first of those goes has not been profiled.
