# Costs that crept in with 0.3.0

Several benchmarks were worse than on 0.2.0, and no one change was to blame. All figures here are from a
32-core machine under a load of 30 to 110, where wall time varied threefold. So decisions rested on CPU
time, and on counts of function calls, system calls and syncs. None was confirmed on an idle machine.

| Case | Cause | Change | Gain |
| --- | --- | --- | --- |
| `startup` | The master was started after 100 ms of the script's imports, and has 190 ms of its own | It starts before them | With the next two, 1.92 s against 0.2.0's 1.86, as medians of seven that ranged from 1.3 to 2.6 |
| | `realpath` of 248 modules and libraries, partly through the script's own hooks | Each folder is resolved once | It was a ninth of the script's profile |
| | Signatures of path functions, and `psutil` ahead of a node's template | Both come later | 8 and 14 ms |
| `used-futures` | The first 4,096 uses became tasks, though the loop then waits for all | A line that steps evenly through more than 4,096 calls stops being lifted after 64 steps | Helper tasks: 4,096 to 64 |
| | A lone number went through the search for containers | It does not | Both: the script's CPU time is 1.3 times 0.2.0's, and was about 1.9 |
| Log records | Each carried all its fields by name, and was replayed alone | A run of them is one event, with what each changes | 35 to 40 µs became 12, against 15 with no Tessel; 558 MB stored became 166 |
| `fortran` | The thread that shows files held the disk's lock for 26 to 36% of the time, through four syncs a round | While calls are being made, it rests ten times as long as a round took, up to 1 s | 65 to 144 rounds became 8 to 14 |
| | Each of the first 64 strict `mkdir`s waited for the ledger | The first 16 do | 66 syncs became 18 |
| | Calls about a millisecond apart each went as a batch, with a hand-over of the GIL | Steady calls wait up to 5 ms for company | Within the noise |

A folder's line that is not synced matters only if the script's machine is lost before the next sync, and
then gives `FileExistsError`. Each round of showing syncs the journal.

The script's thread went from 6 to 10 ms of CPU time for a model year to 5.2, under that load.

## Wrong guesses

- Pausing the collector during imports gains nothing: the script's imports took 301 ms with it and 304 without.
- A plain `mkdir` does not cost 0.9 ms. That was 500 of them with the first 64 syncs. Over 2,000 it was 0.25 ms
  against 0.10, before these changes.
- A sampling profile of `fortran` looked flat. Waits for a lock showed only as the own time of small functions
  in a profile by wall time.

## Not solved

- A model year of `fortran` is 15 calls, 13 of them lifted, about 4,400 Python and built-in calls, and 200 system calls. No
  part is over a tenth. 1.5 ms needs fewer tasks, such as one for all of a line's arithmetic and formatting.
- A round trip takes the master 1,400 function calls against 890, mostly in five turns of `advance` that ask
  each new part whether it has work. Each holder also gets a message and writes its mark for each append.
- `chain` costs the script and the worker what it did, and the master about a tenth more. In an ensemble of
  1 ms steps the master and the workers each take about a fifth more CPU time. Neither was profiled.
- The script imports half as many modules again, and the collector walks them several times at the exit.
