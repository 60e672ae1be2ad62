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

## The manual's figures before 0.5.0

`docs/performance.md` had come to mix five releases, and now has one. These are the rows that it held, as worst / **median** / best of three.
Rows marked § are from `a72bc777`, with `--seed 41`. `flat` and `startup` are from the work on 0.5.0. The first two sections, and rows marked \*, are from the work on 0.3.0.
Unless they say otherwise, the others are from 0.2.0, or if marked †, from before it.

### Realistic ensembles

These scripts were written from the description of the API alone, with heavy-tailed durations and
uneven inputs. Each is judged against a simulated scheduler with no overhead. They use each member's results and files in the
loop that makes the calls, and were timed without [run-ahead](../docs/parallel.md#run-ahead), so one member ran at a time.

```sh
python -m bench.realistic calibration members --slots 8 --scale 0.05 --seed 12
```

| Name | Script | % of achievable, 8 slots | Release 0.2.0 |
| --- | --- | --- | --- |
| `calibration` | Generations of candidates, with rows in a CSV file | 13.6 / **13.9** / 14.3 | 14.0 / **14.5** / 14.9 |
| `members` | Member-major, with renamed restarts and a field accumulator | 7.2 / **7.5** / 7.7 | 8.0 / **8.1** / 8.2 |

The target is 90. `netcdf` and `fortran` have such loops too, and were not timed.

`python -m bench.loops` runs [thirteen more such scripts](../bench/loops/README.md) on 32 slots, with run-ahead on.

### The script's own Python

| `own-python` | Times as long as in plain Python |
| --- | --- |
| Arithmetic and built-in calls on a function's own variables | 1.01 / **1.00** / 0.99 |
| Building names, and counting them in a dict | 1.56 / **1.51** / 1.41 |
| Small objects | 2.02 / **1.96** / 1.86 |
| Arithmetic on the items of lists | 2.11 / **2.09** / 2.08 |

The target is 1.5. Tasks run their code as it was written, at full speed.

### Beside Ray, Dask and Parsl

The peers ran on the same type of machine, in a separate sitting. None stores a result twice or
journals it. Each row has the peer that did best in the
[full comparison](../bench/peers/README.md), which also gives versions and settings; all three ran
the ensembles. Their command is `bench/peers/run.py PEER CASE`.

| Name | Measure | Tessel | Best peer | Target | Met |
| --- | --- | --- | --- | --- | --- |
| `flat` | Tiny tasks done/s | 47,425 / **55,043** / 58,957 | Ray 3,977 / **4,861** / 5,260 | 10x the peer; aim 100,000 | 11x |
| `chain` § | µs a link, new dict | 177 / **169** / 164 | Ray actor 298 / **272** / 261 | 5x faster | No: 1.6x |
| `chain-in-place` | µs a link, read-write | 48.4 / **37.9** / 33.8 | The same | 5x faster | 7.2x |
| `chain-100mb` | µs a link, 100 MB array | 65.4 / **60.3** / 55.5 | The same, with its small dict | 5x faster | No: 4.5x |
| `ensemble-50ms` § | % of ideal | 94.4 / **94.6** / 95.8 | Ray 90.2 / **92.1** / 92.6 | 97 | No |
| `ensemble-5ms` | % of ideal | 92.1 / **92.2** / 92.8 | Ray 47.4 / **52.1** / 54.5 | 90 | Yes |
| `ensemble-1ms` § | % of ideal | 50.1 / **53.0** / 55.5 | Ray 14.4 / **16.4** / 18.1 | 70 | No |
| `stencil` | % of ideal, 1 ms tasks | 47.9 / **48.4** / 50.9 | Ray 13.6 / **14.8** / 15.2 | 3x the peer | 3.3x |
| `roundtrip` § | A task and its sync, p50, ms | 6.95 / **6.00** / 3.82 | Ray 3.7 / **3.3** / 3.2 | 3 | No |
| `roundtrip` § | p99, ms | 13.7 / **10.5** / 7.2 | Ray 12.0 / **9.8** / 8.7 | 4 | No |
| `startup` | A one-task script, s (six runs, on six cores) | 0.80 / **0.74** / 0.70 | Dask 2.02 / **1.92** / 1.72 | 1 | Yes |
| `broadcast` | 400 sums of 512 MB, s | 2.70 / **2.55** / 2.30 | Ray, one node 3.07 / **2.66** / 2.19 | | |

### Scheduling

| Name | Workload | % of ideal | Target | Met |
| --- | --- | --- | --- | --- |
| `overwrite` | One buffer and one path, rewritten 160 times | 97.8 / **97.8** / 98.3 | 90 | Yes |
| `equal-chains` | 24 chains on 16 slots | 97.7 / **97.8** / 97.9 | 90 | Yes |
| `accumulate` | 100,000 tasks of 50 ms, 64 slots on 12 cores | 97.0 / **97.0** / 97.0 | 95 | Yes |
| `heavy-tail` | 20 ms to 2 s, Zipf inputs; seed 0 | 83.0 / **83.5** / 83.8 | 90 | No |
| `steady` † | 64 coupled chains of 1 ms, `--window 1MB` | 58.8 / **60.5** / 62.3 | | |
| `shared-mean` | 32 members that read their mean, 2 ms | 52.7 / **54.1** / 56.5 | | |
| `halo` † | 16 tiles of 2 MB that swap edges, 5 ms | 37.5 / **51.6** / 56.5 | | |

### Three million tasks

`submit` ran alone, and `resume` beside others on cores of its own. The six `backlog` runs ran at once,
on commit `e4ac309` and another machine of 32 cores that was in other use.
Memory is the sum of the script's and the master's peaks. Ray holds 3.7 kB a task, and takes
5,082 / **6,623** / 6,656 calls/s in `flat`.

| Name | Measure | Tessel | Target | Met |
| --- | --- | --- | --- | --- |
| `submit` | Calls/s, one at a time | 93,033 / **96,784** / 97,147 | 100,000 | No |
| `backlog` | MB, when no task can run for 50 s | 995 / **967** / 866 | 1,000 | Barely |
| `backlog-32mb` | The same, with `--window 32MB` | 262 / **260** / 247 | 300 | Yes |
| `resume` | Whole second run, s; no task ran again | 32.5 / **31.8** / 31.5 | 60 | Yes |

### A library's objects as arguments

A change inside a library's object cannot be seen without reading it. `library-arguments` gives the script's CPU time
for a call with an unchanged one. These are from one run on a busy machine, at commit `7cc523d`.

| Argument | µs a call | µs to pickle and hash it |
| --- | --- | --- |
| Dataset of 4.7 MB | 730 | 290 |
| Dataset with 1,980 `cftime` dates | 1,250 | 4,900 |
| Frame of 10,000 rows, with text | 680 | 900 |
| List of 1,000 small dicts | 370 | 190 |

The target is twice the hash, and the first row misses it. Through `tessel.put`, any of them costs what a future does.

### Data

| Name | Measure | Tessel | Target | Met |
| --- | --- | --- | --- | --- |
| `outputs-objects` | 13 MB outputs, MB/s | 1,206 / **1,279** / 1,519 | | |
| | % of the disk's rate for two synced copies | 87 / **94** / 113 | 70 | Yes |
| `outputs-files` | MB/s | 1,117 / **1,202** / 1,454 | | |
| | % of the disk's rate | 92 / **95** / 99 | 70 | Yes |
| `outputs-objects-tls` | MB/s with TLS, the default between machines | 938 / **951** / 1,078 | | |
| | % of the disk's rate | 63 / **73** / 83 | 70 | In two runs of three |
| `kept-files` \* | 13 MB a second kept on each of 16 slots: % of ideal | 96.2 / **97.5** / 97.6 | 90 | Yes |
| | The same, on nodes that do not share the folder; one run on a busy machine | 89.2 | 90 | No |
| `file-chains` § | 50 ms steps that each keep an 80 kB file: % of ideal | 84.2 / **84.5** / 84.8 | 95 | No |
| `own-files` \* | 50 ms tasks that name their own files: % of ideal | 92.3 / **95.2** / 95.5 | 95 | Yes |
| `hot-version` † | 2 GB, 4,000 readers, 16 nodes: copies sent | 15 in every run | One a node | Yes |
| | Most copies sent by one node, with the writer's second copy | 2.25 in every run | 3 | Yes |
| | Seconds | 14.1 / **13.9** / 11.3 | | |
| `hot-version-killed` † | Seconds, when a relaying node is killed | 10.9 / **10.5** / 9.9 | Finishes | Yes |
| `producers` † | Peak MB stored, of 5,120 written into 256 | 201 / **189** / 185 | Finishes | Yes |
| `steady` † | Peak MB stored, second and last quarter (medians) | 4.6, 4.8 | Flat | Yes |

The disk's rate is measured just before each run, and drifts, so a share can pass 100%.
`hot-version` writes 28 GB into one machine's page cache, which takes most of its time.

`steady` makes 1,536 MB of versions, most of which pass between workers without being stored, and
never stored more than 14 MB. The graph keeps a record of each task, so its memory grows by about
100 bytes a task.

#### One node to another

`TMPDIR=/dev/shm python -m bench.transfer [--tls]` mirrors 13 MB extents between two real nodes, over
loopback and tmpfs. These are medians of three, on a machine whose 32 cores were all busy.

| | GB/s | CPU s/GB, sender + receiver | 0.2.0, at a third of that load | Four bare Python streams |
| --- | --- | --- | --- | --- |
| Plain | 3.3 | 0.7 + 1.8 | 1.1 | 1.7 |
| TLS | 2.2 | 1.6 + 2.3 | 0.56 | 1.1 |

A value with more than four readers is relayed in chunks of 1 MiB, at about a third of this rate.

#### Stepping

Members step a 13 MB state and write it to a scratch file, which another task reduces to a number. One run
each of `python -m bench 'stepping-*' --timeout 450`, on 8 nodes of 2 slots:

| Name | Steps | Bytes sent, over the files' bytes | Peak MB stored, of MB made | % of ideal |
| --- | --- | --- | --- | --- |
| `stepping-short` | 40 of 0.1 s | 0.10 | 1,235 of 8,320 | 75 |
| `stepping-medium` | 40 of 2.5 s | 0.27 | 1,352 of 8,320 | 98 |
| `stepping-long` | 20 of 15 s | 1.19 | 1,378 of 4,160 | 99 |
| `stepping-crowded` | 10 of 2.5 s, two members a slot | 1.57 | 3,614 of 4,160 | 95 |

In the last, the job is so short that members take turns at each step, to end together. So every state is stored.

#### Growing paths and hot files

One run each, on one busy machine. In the first two, eight members add 4 MB 16 times, and every step is stored.

| Name | Measure | Tessel | 0.2.0 |
| --- | --- | --- | --- |
| `growing-directory-stored` | Bytes sent, over bytes made | 1.00 | 9.6 |
| `growing-file-stored` | The same | 1.03 | 9.5 |
| `hot-file` | Copies of one 256 MB input on a node of four slots | 1 | 5 |
| `large-input-directory` | The script's ms a call, with a `ReadDir` of 2,000 files; of 20,000 | 0.11; 0.11 | |

Nodes that do not share the script's folder send one more copy of what is kept.

#### Summing

Members of ten 0.3 s steps write a 2 MB field at each step, which another task adds to an `Accumulate` array.
There are 256 members, on 8 nodes of 8 slots that share 16 cores.

| Name | Bytes sent, over the fields' bytes | Peak stored | % of ideal |
| --- | --- | --- | --- |
| `summing` \* | 1.05 | 2.5 copies of the running members' fields | 71.0 / **82.7** / 84.2 |
| The same on Dask, in the same sitting: `bench/peers/run.py dask summing` | | | 55.0 / **56.9** / 58.4 |
| `summing-by-year`, with `total[year] += x`; single runs on a busy machine | 1.16 to 1.19 | 10 to 18 fields a slot; the target is 6 | 56 to 88 |

When all updates have waited for the first, seven nodes on seven cores, with TLS and stores in memory, apply 13 MB fields at
8.5 / **8.8** / 8.9 GB/s, and 1 MB fields at 5.8 / **6.1** / 7.5. With cached stores on ext4, the first is 8.3 / **9.8** / 11.4. The target is 15. `python -m bench 'folding-*' --tls` has those shapes.

`summing-once` has one member a slot. On one-core machines of 4 slots with TLS, at `4d07be4`, two runs took 6.7 and 9.5 s on 8
machines, and 10.5 and 12.4 s on 32. That is 1.4 times as long, and the target is 1.3. They sent 1.35 and 1.17 times their fields.

#### Broadcast to many nodes

† Nodes pass a large value on while they receive it, and each sends 1.25 copies. These are the times
until every node has it, as multiples of one node-to-node copy. The target is 3.

| Case | 800 modelled nodes, 2 GB | 40 real nodes, 250 MB |
| --- | --- | --- |
| Limited by the network | 1.3 | 1.3 |
| Limited by one core a node | 2.3 | |
| An early relay is killed | | 1.5 |
| An early relay goes silent | 3.0 | 1.9 |

`python -m bench.relay_model` gives the first column, from the real routes and transfers in virtual
time. The second is one run each on 0.2.0, from a script that is not in `bench/`: TLS, and network namespaces
of 200 Mbit/s on one busy machine. A silent relay costs about 6 s, whatever the size.

### Other paths

† Wall time for each item, in µs. The last column is one run at ten times the size: add `-10x` to the
name.

| Name | An item | Items | µs | At 10x |
| --- | --- | --- | --- | --- |
| `read` | A read of an array that the script keeps changing | 10,000 | 45 / **43** / 40 | 36 |
| `write` | An overwrite of an array, and a reader | 10,000 | 55 / **54** / 53 | 44 |
| `read-write` | An update of a new array | 10,000 | 201 / **153** / 136 | 213 |
| `views` | An update of one row | 2,000 | 310 / **223** / 198 | 194 |
| `accumulate-keys` | A key added to a dict | 10,000 | 46 / **40** / 34 | 30 |
| `input-files` \* | A small file from the script, and a reader | 2,000 | 671 / **435** / 435 | |
| `output-files` \* | A small file that ends on the script's disk | 2,000 | 662 / **515** / 456 | |
| `opened-files` | The same, opened one by one with no barrier | 500 | 1,625 / **1,362** / 1,252 | 1,133 |
| `scratch-files` | A scratch file; one task reads them all | 2,000 | 297 / **287** / 241 | 260 |
| `read-write-file` | An update of one file | 2,000 | 646 / **642** / 638 | 635 |
| `directories` | Ten files written, updated and read | 500 | 818 / **617** / 563 | 433 |
| `large-directory` | A file of one directory that is updated, read and synced | 2,000 | 331 / **326** / 284 | 266 |
| `directory-parts` | A reader of one file of a task's directory | 2,000 | 201 / **194** / 172 | 229 |
| `put` | A `put` of 80 kB, and a reader | 1,000 | 296 / **237** / 219 | 228 |
| `many-inputs` | A future among one task's inputs | 10,000 | 19 / **18** / 17 | 11 |
| `used-futures` \* | A future that a loop uses as a value | 10,000 | 73 / **41** / 35 | |
| `chatty` | A task that prints ten lines | 10,000 | 22 / **19** / 19 | 13 |

A directory is one version. A node that reads one of its files fetches all of it, so give large files `WriteFile` parameters of their own.

### The undo log

`python -m bench.undo_log FOLDER` makes a folder, writes a small file and renames it. On two cores of a busy machine, the log makes that
take 1.0 to 1.7 times as long on ext4, and 1.7 to 2.1 times on tmpfs.

### Faults

The script syncs each of 3,840 steps of 50 ms, with every slot busy. *Running again* is the longest
time from any call to the start of the attempt that counted.

| Name | Running again, s | Target | Sync p99, ms | Mean of the slowest 1%, ms | Longest sync, s |
| --- | --- | --- | --- | --- | --- |
| `recovery-calm` \* | 0.09 / **0.09** / 0.07 | | 28 / **24** / 22 | 35 / **28** / 24 | 0.09 / **0.05** / 0.04 |
| `recovery-killed` \* | 0.16 / **0.14** / 0.10 | 2, met | 38 / **30** / 28 | 43 / **40** / 35 | 0.17 / **0.10** / 0.06 |
| `recovery-silent` \* | 5.8 / **5.8** / 5.4 | 10, met | 40 / **37** / 35 | 204 / **191** / 191 | 5.8 / **5.4** / 5.4 |

### etcd and TLS

† Add `-etcd` or `-tls` to the name. Each row ran in one sitting, so compare along it.

| Name | Measure | SQLite, no TLS | etcd, three heads | TLS |
| --- | --- | --- | --- | --- |
| `flat` | Rate, over that with SQLite | 1 | 1.00 | 0.97 |
| `roundtrip` | p50, ms | See the first table | 8.9 / **6.8** / 6.0 | 4.1 / **3.9** / 3.4 |
| `roundtrip` | p99, ms | See the first table | 13.3 / **11.4** / 9.4 | 6.0 / **5.7** / 4.7 |

### Why targets are missed

| Miss | Cause |
| --- | --- |
| `chain`, `ensemble-1ms` | These rows were measured when the script took 60 µs to submit a tiny call |
| Call cost | No one check is large: the rest would need renaming and the log of copies in C. See the [profile](plans-in-c.md#what-stands-in-the-way) |
| `submit` | The script's thread is 98% busy and the master 94%, so both must get faster. Tasks finish within 0.4 s of the last call |
| `chain-100mb` | The array is stored whole at the end of each unit. Timed from inside the tasks on a busy machine, the 24 gaps in a chain came to 4.3 s, against 2.1 s with a small array, and the last sync took 0.7 s |
| `roundtrip` | Eleven hops between processes, five between threads and two syncs in series. The syncs take about 0.8 ms, and the rest is waking processes whose caches are cold. See the [timeline](round-trip.md). With etcd, its one transaction is about 40% of the trip |
| `heavy-tail` | A 2 s step that starts near the end overhangs the rest, and nothing says which steps are long. With no overhead at all, the best order found gives 86.4% on seed 0. Moving and checking the 1 MB inputs costs three points more. See [units](units.md) |

## Flat jobs at scale, on 0.2.0

These rows of `python -m bench.fleet` were in `docs/scale.md`. Each is one run, and its share of ideal counts from the first call to the end of the last sync.
That release's calls had fewer checks and cost less.

These ran on separate machines, of which ten had two cores:

| Row | Nodes x slots | Result | Target |
| --- | --- | --- | --- |
| `short`: 3 million tasks of 50 ms | 50 x 50 | 95.7% and 96.8% of ideal | 90% |
| `long`: 3 million tasks of 2 to 4 s | 800 x 64 | 94.7% of ideal; master 390 MB, or 1.7 GB with the script and its results | 90%, 1 GB |
| `crowd`: 30 uneven scripts and a latecomer, tasks of 1 to 16 s | 800 x 64 | 99.3% of slots busy; users get 91 to 111% of a fair share; the latecomer's first task starts 1.2 s after its first call | 90%, 20%, 2 s |
| The same, while 3 nodes and a head are destroyed and a script is killed | 800 x 64 | Every answer right; 99.2% busy; 89 to 111%; 142 s, against 147 s with no faults | Under 5% slower |
| `crowd`, tasks of 0.25 to 4 s | 50 x 50 | 97.0% busy; 87 to 113%; 0.4 s | |
| `hot`: one 2 GB version, 3,985 readers | 797 x 64 | On all 662 nodes that got a reader in 61 s, or 2.2 times one copy | 3 times |
| Idle | 800 x 64 | Each head with its etcd, 13 to 17% of a core; a node, 0.6% | 1 core, 2% |

A script takes about another second to start. Slots and shares are judged while the users want more
than the cluster has. In the crowd with faults, the first run had warmed the machines' caches. `hot`
on 50 nodes was stopped at a limit of 170 s, before it had reported.

### On one machine

The machine has 32 cores. *Stand-in* nodes are real but for their workers: a timer takes the place of
each sleeping process. Rows marked * ran while the machine was in other use.

| Row | Nodes x slots | Result |
| --- | --- | --- |
| `numpy`*: real arithmetic, a 1 MB output from each step | 7 x 4 | 95.0% of ideal |
| `short_chains`*: member-major chains of 50 ms steps | 16 x 64 | 84.5% of ideal |
| `behind_long`*: a job with tasks of 10 to 170 s has every core | 800 x 64 stand-in | A latecomer's first task starts in 0.7 to 1.2 s. Twenty rounds of 0.25 s, each with a sync, take 9 to 11 s |

### One script, by size

| Tasks | Nodes x slots | Where | Tasks/s | % of ideal | What limits it |
| --- | --- | --- | --- | --- | --- |
| 50 ms | 4 x 64 | One machine* | 5,000 | 97.4 | Starting the workers |
| | 16 x 64 | One machine | 19,900 | 97.1, 97.5 | The same |
| | 40 x 64 | One machine | 39,800, 42,600 | 78.7, 84.3 | 2,560 workers share cores with the script and master |
| | 64 x 64 | One machine* | 42,900 | 53.7 | The same; the machine is full |
| | 50 x 50 | Separate | 47,400, 48,000 | 95.7, 96.8 | The first 2 s, and the last sync |
| | 50 x 64 | Separate | 56,800 | 89.7 | The same, in a shorter run on cold machines |
| 2 to 4 s | 50 x 64 | Stand-in* | 1,000 | 96.2 | The last tasks, which leave slots idle |
| | 200 x 64 | Stand-in* | 4,100 | 95.9 | The same |
| | 800 x 64 | Separate | 16,200 | 94.7 | About 5 s to fill every slot, the last tasks and the last sync |

## Release 0.5.0, measured once

Four sittings on 32-core EPYC machines gave `docs/performance.md`. Each row ran three times, with seed 0, and every answer was right. Rows of one line ran one after another.

| Commit | Rows | Cores | Beside |
| --- | --- | --- | --- |
| `8ae55b5e` | `flat`, `chain`, `ensemble-1ms`, `own-python` | 20 | Nothing |
| | The other chains and ensembles, `stencil`, `broadcast`, `shared-mean`, `halo`, `steady`, `equal-chains` | 20 | The next line, and `resume` |
| | `recovery-*`, `overwrite`, `heavy-tail` | 6 | The last line, and `resume` |
| `cf816af6` | `roundtrip`, `startup` | 20 | Nothing |
| | Other paths, `file-chains`, `own-files`, `library-arguments`, `producers`, `large-input-directory` | 8 | Three of each other |
| `419fdbee` | `directory-parts`; `late-saved --burn`; `outputs-*`, `hot-version`, etcd and TLS | 8; 32; 20 | Nothing |
| | The other cases of `bench.failures`, both backlogs; `submit`, `resume`, `accumulate` | 4; 6 | Six of each other |
| | `summing-by-year`; `hot-file`, `growing-*`, `stepping-short` | 16; 8 | Two of each other, or `kept-files` |
| `e7648e77` | `summing`, `kept-files` | 16 | Nothing |

`248c519b` ran the rows of the first two sittings once, which shows only large changes, and `directory-parts` and `summing` three times, in turn.

| Row | `248c519b` | Now |
| --- | --- | --- |
| `flat`, done/s | 46,958 | 45,011, 59,899, 51,959 |
| `chain`, µs | 143 | 120, 110, 121 |
| `resume`, s, in the first sitting | 81.2 | 64.1, 67.3, 63.7 |
| `broadcast`, s | 3.47 | 2.46, 2.55, 2.70 |
| `many-inputs`, µs | 53 | 35, 33, 27 |
| `ensemble-5ms`, % | 86.6 | 86.0, 85.6, 85.1 |
| `directory-parts`, µs, beside three others | 463 | 737, 751, 915 |
| The same, alone | 420, 432, 397 | 426, 532, 439 |
| `summing`, % | 84.6, 84.2, 84.8 | 82.5, 83.9, 83.3 |

`summing` has lost about a point, in every run. The cause is not known.

| `bench.failures` | Seconds, in the order run | A task with no Tessel |
| --- | --- | --- |
| `death` | 36.1, 36.1, 36.1 | |
| `script` | 30.3, 30.4, 30.3 | |
| `slow` | 56.6, 60.5, 58.2 | |
| `slow-steps` | 47.3, 47.2, 47.4 | |
| `quarter` | 100.5, 100.5, 99.9 | |
| `late-saved --burn` | 45.0, 42.8, 44.5 | 42.7, 38.4, 41.2 |
| `late-narrow --burn` | 38.7, 57.1, 41.6 | 24.6, 32.9, 28.7 |

`late-narrow` misses 1.3. The load of its neighbours changed between its plain run and its wave, so the miss may be theirs. It has not run alone.

What misled:

- **`roundtrip` had stopped timing a trip.** Run-ahead had most results ready before their calls: 0.36 ms at the median, and 18 at p99. The row now turns it off.
- **`startup` first gave 1.7 s.** The machine set `PYTHONDONTWRITEBYTECODE`, and `uv sync --compile-bytecode` leaves `src/` alone. The first sitting's other rows had no bytecode for `src/` either. Their clocks start after a warm-up.
- **Rows that share a disk are not independent.** Side by side, `summing` gave 72, 35 and 33%, `kept-files` 92, 62 and 60%, and `growing-directory-stored` 47, 22 and 85%.

Far worse than the manual had said, and about the same on `248c519b`: `chain-in-place` (122 µs, for 38), `library-arguments` (two to three times), `large-input-directory` (0.72 ms, for 0.11) and most other paths
(two to four times). `backlog-32mb` (407 MB, for 260), `submit` (36,000 a second, for 97,000) and `hot-file` (2 copies, for 1) are worse too, and did not run on `248c519b`.

Not run, and so gone from the manual: `bench.realistic`, `bench.transfer`, `bench.undo_log`, `bench.relay_model`, `folding-*`, `summing-once`, the longer `stepping-*`, `hot-version-killed` and the `-10x` rows.
