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

## Release 0.3.0 against 0.2.0

`664a643` and `97f382e` in turn, three runs each, on an idle 32-core machine, with bytecode cached. Lowest /
median / highest.

| Case | 0.2.0 | `664a643` | |
| --- | --- | --- | --- |
| 32 members of 0.5 s with a print, a CSV row, a rename, a running total; s (ideal 1) | 16.2, 16.2, 16.3, 16.2 | 1.08, 1.07, 1.14, 1.18 | Medians |
| The script's arithmetic, times plain | 7.9 / 9.4 / 9.7 | 1.7 / 1.8 / 2.3 | |
| Its small objects | 7.4 / 7.5 / 7.6 | 1.6 / 1.8 / 2.0 | |
| `flat`, thousands a second | 103 / 105 / 117 | 125 / 136 / 144 | |
| `chain`, µs | 33.0 / 33.2 / 38.6 | 37.3 / 40.7 / 51.8 | Worse |
| `ensemble-50ms`, % | 97.2 / 97.5 / 97.6 | 96.4 / 96.5 / 97.2 | Worse |
| `ensemble-1ms`, % | 77.7 / 77.8 / 78.8 | 73.9 / 75.3 / 76.9 | Worse |
| `roundtrip` p50, ms | 3.20 / 3.33 / 3.39 | 3.23 / 3.27 / 4.46 | |
| `roundtrip` p99, ms | 4.84 / 5.14 / 5.42 | 5.48 / 5.61 / 7.54 | Worse |
| `startup`, s | 0.53 / 0.54 / 0.57 | 0.65 / 0.74 / 0.80 | Worse: half as many modules again |
| `input-files`, µs | 320 / 326 / 346 | 450 / 505 / 526 | Worse; not profiled |
| `output-files`, µs | 326 / 330 / 345 | 368 / 399 / 457 | Worse; not profiled |
| `used-futures`, µs | 33 / 36 / 37 | 56 / 63 / 68 | Worse: the first 4,096 uses are now tasks |

The gate had measured 1.4 and 1.1 before lifting. Lifting needs `abs`, `float` and `math`'s functions to be
checked too, which they were not. A mixed loop of dicts, strings and methods gave 1.0 and 1.45 in two runs on
a busy machine, against 3.3 to 4.5 on 0.2.0.

An earlier sitting, at `66196de`, timed 64 chains of 26 file tasks of 50 ms, with the last barrier, on 16
slots: 93.4 to 94.0% on 0.2.0, and 93.4 to 93.6% with the preload. So the view costs nothing that shows, and neither
reaches 95% there. On 8 machines of 8 slots, 256 chains of 100 such tasks gave 91.6 and 92.2% at `97a270b`; 0.2.0 was not run.

On those machines the example ensemble, with 96 members of 100 years, was killed with `kill -9` after 3 s. The same
command skipped 7,019 of 19,488 tasks, and printed what `--sequential` does.

A profile of the Fortran ensemble's script, on 256 slots, is flat. Of its main thread, a third is in lifting renames,
copies and removals, a fifth in entering outputs (half of that in asking whether the script has them open), and no
other part passes an eighth. It submits 200 model years a second, and 256 slots need 400.

## After the work on bytes

`50457a8` and `97f382e` in turn, three runs each, with seed 12, in the order run. During the third run of `50457a8`, the
machine's cores waited 268 s for their host, against at most 3 s in the others. The realistic ensembles, or their peers, ran on
16 cores while the file and summing rows ran on the other 16.

| Case | 0.2.0 | `50457a8` | |
| --- | --- | --- | --- |
| `summing`, % | 32.3, 44.8, 34.8 | 82.7, 84.2, 71.0 | Dask: 56.9, 58.4, 55.0 |
| Its bytes sent over made; peak GB | 3.6 to 3.8; 24 to 26 | 1.05 to 1.06; 3.2 | |
| `kept-files`, % | 74.7, 73.7, 72.1 | 97.5, 97.6, 96.2 | |
| `file-chains`, % | 75.5, 84.2, 83.4 | 91.3, 92.5, 87.7 | |
| `own-files`, % | 95.8, 96.0, 95.9 | 95.2, 95.5, 92.3 | Worse: those files are now stored twice and ordered |
| `chain`, µs | 37.5, 31.6, 32.4 | 42.2, 35.9, 37.3 | Worse |
| `ensemble-50ms`, % | 97.2, 97.4, 97.0 | 97.0, 96.9, 96.8 | Worse |
| `ensemble-1ms`, % | 78.1, 78.0, 78.8 | 75.8, 77.0, 71.8 | Worse |
| `roundtrip` p50, ms | 3.52, 3.64, 3.47 | 4.08, 4.32, 6.97 | Worse; see `costs-that-crept-in.md` |
| `roundtrip` p99, ms | 6.44, 4.87, 5.69 | 7.58, 6.28, 10.6 | Worse |
| `startup`, s | 0.65, 0.59, 0.55 | 0.62, 0.62, 0.96 | |
| `input-files`, µs | 382, 295, 337 | 435, 435, 671 | Worse |
| `output-files`, µs | 353, 333, 419 | 515, 456, 662 | Worse |
| `used-futures`, µs | 47, 35, 35 | 41, 35, 73 | |
| `waves-narrow`, calm; with a slow node; s | | 5.19, 5.19, 5.25; 6.20, 6.19, 6.26 | |

`file-chains` misses 95%. It has 10 s of sleep, so 95% leaves 0.53 s. A worker's median gap of 1.08 ms between tasks takes 0.22 s
of that. The rest must cover the sleeps' overrun, the ramp, and syncing 256 MB of kept files into the user's folder, the last of which cannot begin
before the last task is on two disks. `own-files`, with tiny files, reaches 95. How the remaining 0.6 s divides was not measured.

A second sitting had `f222b9a`, with the four rows of faults side by side on 8 cores each.

| Case | 0.2.0 | `f222b9a` |
| --- | --- | --- |
| `flat`, thousands a second | 117, 132, 141 | 127, 114, 124 |
| Slowest 1% of syncs, ms: calm | 32, 37, 41 | 24, 35, 28 |
| A node killed | 35, 36, 48 | 35, 43, 40 |
| A node silent | 197, 199, 198 | 191, 191, 204 |
| A node slow | 248, 357, 374 | 62, 60, 75 |
| That whole run, s | 51.6, 51.8, 51.0 | 17.1, 17.2, 17.4 |

**On 8 machines of 32 slots,** `members` took 102 s at `a86b443`, where it had taken 56 before files appeared during the run. Each of its
20,000 files of 73 kB was streamed by itself, at 4 ms, and a profiled run took 130 s. Batches for files under 1 MiB, with the thread that
shows files resting while the script is busy, gave 59.5 s; the two were not timed apart. Writing them ahead came later, and has not run there.

**A model year of `fortran`** costs the script 15 calls, 4,500 Python calls and about 250 system calls. Of its 5.5 ms on a busy machine, 1.35 are
the `mkdir` and the namelist's creation, 1.9 are other system calls, and the rest is flat. Using the cache of resolved names, and not looking at open
files for lifted operations, took out 36 of 117 look-ups, and gained less than the noise. No tuning of that kind gives the fourfold
that 256 slots need. Fewer tasks might: 13 of the 15 are lifted, and neighbours that read one result could be a single task. That is not built.

## What the fixes before 0.3.0 cost

Release 0.2.0 and `efc3f82` in turn, three times each, on an idle 32-core AMD EPYC. Each value is one run of `python -m bench NAME --runs 1` on 20 cores, or of
`python -m bench.realistic calibration members --slots 8 --scale 0.05 --seed 12`.

| Case | 0.2.0 | `efc3f82` |
| --- | --- | --- |
| `flat`, thousands done a second | 90, 126, 133 | 109, 109, 121 |
| `chain`, µs a link | 37.0, 34.0, 31.8 | 38.6, 41.8, 43.0 |
| `ensemble-50ms`, % of ideal | 97.5, 97.8, 97.4 | 96.8, 97.2, 96.7 |
| `ensemble-1ms`, % of ideal | 78.1, 79.2, 78.8 | 75.7, 77.7, 73.9 |
| `roundtrip` p50, ms | 3.08, 3.34, 3.14 | 3.89, 3.25, 4.05 |
| `roundtrip` p99, ms | 4.78, 4.91, 5.06 | 6.64, 4.93, 6.47 |
| `startup`, s | 1.17, 1.07, 0.95 | 1.42, 1.20, 1.22 |
| `calibration`, % of achievable | 14.0, 14.5, 14.9 | 13.6, 13.9, 14.3 |
| `members`, % of achievable | 8.0, 8.2, 8.1 | 7.5, 7.2, 7.7 |

The last two had reached 95% and 93% on 32 slots while [uses of pending values did not wait](bugs/operations-on-pending-values.md). The figures above for a slow node
needed [rival attempts](bugs/rival-attempts.md), which are gone too.

### With the last fixes

The same method, for 0.2.0 and `51eeaa6`. An earlier sitting, of `a54b7f3`, is in brackets; its `flat` figures were not kept.

| Case | 0.2.0 | `51eeaa6` |
| --- | --- | --- |
| `flat`, thousands done a second | 108, 144, 134 | 87, 105, 96 |
| `chain`, µs a link | 41.2, 33.6, 44.3 (38.2, 32.7, 33.8) | 60.0, 57.9, 60.5 (56.0, 57.1, 62.3) |
| `ensemble-50ms`, % of ideal | 97.5, 97.2, 97.5 (97.6, 97.7, 97.8) | 96.8, 96.7, 96.5 (97.1, 97.1, 96.8) |
| `ensemble-1ms`, % of ideal | 77.2, 78.5, 78.5 (79.0, 79.8, 78.8) | 75.2, 75.2, 74.6 (75.0, 77.1, 74.2) |
| `roundtrip` p50, ms | 2.93, 3.68, 4.03 (2.84, 3.13, 2.98) | 4.50, 3.57, 4.35 (3.43, 3.99, 4.43) |
| `roundtrip` p99, ms | 4.86, 5.48, 6.28 (4.02, 4.51, 5.50) | 6.82, 5.69, 6.57 (5.88, 6.58, 7.18) |
| `startup`, s | 0.89, 1.03, 1.10 (1.03, 0.99, 1.05) | 1.28, 1.35, 1.25 (1.23, 1.31, 1.52) |

A link of a chain costs 18 µs more than at `efc3f82`. Which fix that is owed to was not measured.

### Release 0.3.1

The same method, for 0.3.0 (`36cc141`) and `4492000`. Each of its medians lies within the range of 0.3.0's runs, or is better.

| Case | 0.3.0 | `4492000` |
| --- | --- | --- |
| `flat`, thousands done a second | 76, 115, 121 | 101, 111, 99 |
| `chain`, µs a link | 68.5, 54.6, 54.8 | 51.8, 56.2, 51.9 |
| `ensemble-1ms`, % of ideal | 71.8, 76.1, 75.4 | 76.2, 75.7, 74.9 |
| `roundtrip` p50, ms | 5.04, 4.13, 3.50 | 3.93, 3.04, 4.04 |

These scripts meet none of the new waits. Single runs on a busy machine showed those: tasks that read a `mkdtemp` file and
write a `WriteFile` went from 3 to 12 s, an `rmtree` beside unrelated tasks from 4 to 13 s, and tasks that write frames with shared `attrs` from 1.4 to 11.8 s.

## What the fixes of 0.3.2 cost

`addd2ff` (0.3.1) and `61305bd`, in turn, three times each, on 20 cores of an otherwise idle 32-core AMD EPYC machine:
`python -m bench flat chain ensemble-1ms roundtrip --runs 1`.

| | 0.3.1 | 0.3.2 |
| --- | --- | --- |
| Tiny tasks done a second | 92,509; 95,356; 107,273 | 85,188; 102,739; 93,417 |
| A link of a chain, µs | 57.1; 62.6; 55.6 | 69.5; 68.2; 63.0 |
| Ensemble of 1 ms tasks, % of ideal | 72.2; 75.2; 76.0 | 74.3; 74.2; 75.0 |
| One task and its sync, median ms | 5.0; 4.6; 4.0 | 5.2; 4.7; 3.6 |

Only the chain is outside the spread. The likely cause is the search of each small result for the job's folder, which was not timed by itself.

## What the general rules of 0.4.0 cost

`ab8a4c4` and `8786ed1` ran in turn, three times each, on an idle 32-core EPYC, with seed 41. Every answer was checked.

| | 0.3.2 | 0.4.0 |
| --- | --- | --- |
| `flat`, done/s | 88,811, 121,994, 93,704 | 23,232, 19,055, 19,348 |
| `flat`, submitted/s | 118,000, 156,564, 121,084 | 24,710, 20,096, 20,387 |
| `chain`, µs a link | 72, 62, 80 | 150, 157, 155 |
| `ensemble-50ms`, % | 96.5, 96.2, 96.3 | 96.0, 95.9, 95.7 |
| `ensemble-1ms`, % | 75.0, 74.0, 73.1 | 58.2, 59.3, 55.6 |
| `roundtrip`, median ms | 4.29, 4.78, 5.16 | 4.65, 5.06, 5.25 |
| `startup`, s | 1.23, 1.33, 1.26 | 1.91, 1.52, 2.06 |

The 50 ms ensemble lost half a point, within its allowance of two. That allowance was the only bar, and it hid a sixfold rise in the cost of a call.
Rules were timed singly, on a busy machine, or not at all. Which of them cost this is not known. Time `flat` on a quiet machine with each change to the call's path.

## What the fixes of 0.5.0 cost

`fa0f830b` and `0b5a422c` ran in turn, three times each, on an idle 32-core EPYC, with seed 41. Every answer was checked.

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| `flat`, done/s | 20,338, 19,897, 23,765 | 14,213, 15,717, 17,549 |
| `flat`, submitted/s | 21,411, 21,272, 25,186 | 15,028, 16,737, 18,283 |
| `chain`, µs a link | 178, 165, 153 | 164, 177, 169 |
| `ensemble-50ms`, % | 95.7, 95.6, 94.9 | 94.6, 94.4, 95.8 |
| `ensemble-1ms`, % | 58.6, 56.4, 56.9 | 50.1, 53.0, 55.5 |
| `file-chains`, % | 82.2, 85.0, 85.3 | 84.5, 84.2, 84.8 |
| `roundtrip`, median ms | 7.58, 4.96, 4.39 | 6.95, 6.00, 3.82 |
| `startup`, s | 2.24, 1.84, 1.61 | 2.03, 3.05, 1.82 |

Only `flat` and `ensemble-1ms` lie wholly outside the old range: a call costs the script about 13 µs more. Which fixes cost that is not known.
They stay, since this release puts right answers before speed.
