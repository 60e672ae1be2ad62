# Realistic ensembles, and their share of achievable speed

## The problem

Benchmarks written by the runtime's authors cannot say what a scientist's own script
gets, with its prints, renames and removals between the calls. So the four scripts in
`bench/realistic/scripts/` were written from the description of the API alone, without reading the
runtime, and are not to be changed to suit it. `python -m bench.realistic` checks each against the
oracle (standard output, every file's bytes, every folder) and times it.

## The yardstick

The share is the time that a scheduler with no overhead would take, over the script's wall time.
The wall time includes starting Python and the script's own lines, but not starting the cluster.

- **Durations** are each call's sleep plus its real work, measured under the oracle. Real work is
  the lesser of wall and CPU time, so that a busy machine does not flatter the share.
- **Dependencies** are written out in `table.py`, a line for each task. Tracing them would miss plain
  floats and copied files, and taking them from Tessel would count its false ones as true.
- **Decisions**: only the calibration has one, between generations. A print, a CSV row, a running
  maximum or an `assert` decides nothing, so the ideal does not wait for it.
- **Policy**: greedy, never interrupting, with the faster of two orders of ready tasks.

Seconds on 32 slots, with seed 0:

| Script | Tasks | Work / slots | Critical path | Program order | Longest expected chain first |
| --- | --- | --- | --- | --- | --- |
| fortran | 3,200 | 27.3 | 28.7 | 39.7 | 33.5 |
| netcdf | 1,056 | 22.6 | 13.0 | 32.1 | 30.2 |
| calibration | 1,285 | 14.0 | 27.8 | 31.0 | 30.9 |
| members | 5,376 | 32.7 | 32.8 | 47.9 | 33.5 |

Program order alone is too kind a yardstick: it starts the last member late, and loses 43% on
`members`. The lower bound is too harsh, since reaching it takes knowing which calls will be slow.
The chain order knows only each function's mean. A lucky real order can still beat it a little.

The first Fortran ensemble had 3 members a slot. One slow member then set the time (43 s, against
29 s of work a slot), which would have hidden any overhead on the others. It now has 5.

## First results

On a 32-core machine with a load near 50, so the figures are rough. At full scale, all four scripts
passed a limit of 120 s on both builds. With `--scale 0.2`, whose ideals are 6 to 7 s:

| Script | 0.2.0 | 4bde287 | The first line that waited |
| --- | --- | --- | --- |
| fortran | 314 s, 0.022 | over 330 s | `shutil.move` of the restart out of the run directory |
| netcdf | 161 s, 0.039 | 130 s, 0.049 | `os.remove(raw)`; without it, leaving `TemporaryDirectory` |
| calibration | 67 s, 0.092 | 67 s, 0.093 | `writer.writerow` of pending values |
| members | 273 s, 0.025 | 213 s, 0.032 | `os.replace` of the restart |

Every finished run was right. Each script ran almost serially, because one waiting line in the inner
loop is enough. So a fix for one idiom may show no gain until the script's last such line is fixed.
At 46840a7, with seed 1, `calibration` reached 0.78 at that scale; the other three stayed near serial.

At full scale, the Fortran ensemble took 40.9 s (0.82) on a process pool and 42.2 s (0.80) on Dask.
Both needed the script cut in two by hand, rely on a shared file system, and store nothing twice.
The pool's time is close to what program order predicts. On 256 slots it took 39.8 s (0.89).
