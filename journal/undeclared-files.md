# Undeclared files

## The problem

Release 0.2.0 saw only declared paths. Of 22 small scripts written to probe that (a path in a config
object, a model with fixed names, one CSV for all members, a rebuilt executable), 20 were wrong, most
with exit status 0. The other two were right: tasks that name their own outputs, and a static program.

## Options

| Option | Outcome |
| --- | --- |
| Refuse any undeclared write | Prototyped on 43 file cases: 8 right, 27 refused, 8 silently wrong. It also refused 6 scripts that had been right. |
| Let a write stand unless it is seen to race | Prototyped: 8, 25 and 10. Verdicts depended on timing, and it needed a shared file system. |
| Check before the commit, in program order | Not built. If every task runs one executable, no member can commit or free anything before the first has ended. |
| Put writes on disk as tasks finish, as before | Not built. A task that later proves stale has then changed the user's files, and so has one that follows a failure. |
| **Commit out of order, retire in order, take back what was stale** | Built. All 22 scripts are right, and none is refused. |

The last is a processor's load-store queue. It made one mechanism of three: a stale read in a live run, a
changed input on a resume, and a node that lacks the file are all "what the task saw is not what the
script has". A plan to give the resume its own hook in the master was dropped for that reason.

## Decisions

**Values, then tickets; never clocks.** A read is valid if its sight equals what the path held at the
call. But the worker hashes after the task has ended, so a file can have changed in between, within one
tick of a coarse clock. So each report also has a *floor*, the ticket up to which all was on disk when it
was sent, and a path that a later ticket changed is stale whatever its value.

**Writes live in the ticket.** Another version for each call would have cost every script, and changed
every stored job's fingerprints. The master must know which tickets have such content without opening
them, also on a resume. Their length modulo 32 says so, since the ledger has lengths already. One report
in eight of an older release looks tagged, which costs it a look by the script and nothing else.

**Forwarding.** In-order writes alone make `analyse(simulate(i))` serial: the file is on disk only once
all earlier members have ended. Sending a task every ancestor's writes is quadratic in a chain. So it gets
its producers' writes, and the first 4 and last 12 behind those, up to 32 MiB. A function that takes none of
8 offers gets no more, and one that misses twice gets all.

**Run again before ordering.** A store-set predictor orders a line at its first conflict. That would make
every member serial after "the first task fills a cache". Instead all queued tasks with the same mistake
run again at once, and a line is ordered only when one task misses the same path twice.

**Appends are deltas.** As a read and a write, one shared log would serialise a whole ensemble. Even a
dependence on "the file was empty" would run the first wave twice. But `f.tell()` on such a file is invisible,
since Python seeks at every open. So the size counts if the task's code has a word such as `tell`. A compiled
program that asks the size of a file that it opened to append is not seen. The same goes for `mkdir`, where
`-p` and plain success look alike.

**The script waits on a guess, and is checked regardless.** Waiting for all tasks at each `open` serialises
any loop that reads a member's settings. Never waiting refuses `glob` after a loop of calls. The guess uses
the words in the tasks' code, and costs a line one needless wait at most. Starting a program always waits:
an adaptive rule would have had to refuse a correct script whose tenth task is the first to write.

**A reserve of inputs.** Taking back a done task needs its inputs, which had been freed. Lineage made them again
from the start of the chain, and the promise check, whose tasks draw random marks, then stopped three runs in a row.
Keeping all inputs until retirement is the in-order commit again. So up to 1 GiB is kept, and none when space is short.
That was not enough; see [what is kept](keeping-for-undeclared-files.md).

## How it was tested

Fixed cases passed long before the design was right. Random scripts over five paths (`tests/undeclared/test_random.py`)
then failed 26 of 90 runs, 24 of them after a kill. A removal was not a read of the file's existence. An append followed by
an overwrite was taken for an append. And the journal did not keep files that had only been listed or removed.

## Wrong guesses

- That a listing is a read of the whole folder. A child Python lists its script's folder to import, and
  `glob("*.in")` lists the folder that the outputs go to. Each made a parallel ensemble serial (9 runs for 4
  tasks). Import listings are now left out, and a glob is checked only for names that match.
- That a returned path is a dependency. `return folder` was recognised as returning the argument, so the
  next step of a chain did not wait for it. A task that seems to write files no longer gets that shortcut.
- That lineage could run a writer again. It failed on its own `mkdir`. Such a task is now shown what it found
  missing the first time, and a writer's small results are kept.
- That times could be left to the publisher. `shutil.copy2` in a task had been right, and was not.
- That any text given to a library may be read. It refused a file's name used as a label. Compiled code's opens
  are seen now, so that rule is kept only for libraries that open files on their own threads.

## Costs

Single runs on 8 slots of a machine with a load of 35 to 55 on 32 cores, 0.2.0 and this release in turn.

| Tasks | 0.2.0 | Now |
| --- | --- | --- |
| Tiny, no files | 63,000/s | 63,000/s |
| Tiny, each reads one 2 MB file | 37,000 to 89,000/s | 17,000 to 21,000/s |
| Tiny, each writes its own file | 1,600 to 11,000/s | 1,000 to 1,700/s |
| Tiny, each appends to one log | 32,000 to 45,000/s, in any order | 1,100 to 2,400/s |
| 50 ms, each reads one file | 95 to 97% of ideal | 91 to 96% |
| 50 ms, each writes its own file | 94 to 96% | 83 to 91% |
| 50 ms, in 8 chains, each reads the last one's file | 93 to 95% | 77 to 84% |

A writer's cost is mostly the worker making and removing private folders, and a chain's is laying out up to 16
forwarded files. The script's memory was 42 MB after 600,000 readers. A line that runs in order takes about 40 ms
a task, half of it the journal's round trips. 60,000 readers resumed in 2.2 s, and took 18 s when their file had
changed, against 5.4 s at first.

A profile later put nine tenths or more of that clearing in `rmdir`, at 1.5 to 10 ms a task. The folders down to the working
directory now stay in the private tree. Under the profiler, at a load of 40 to 50, writers went from 91% to 94% and
chains from 59% to 84%. `python -m bench own-files own-restarts --nodes 2 --slots 4 --size 1600` gave medians of 89% and 77%
before, at a load of 39, and 91% and 83% after, at 53. The target of 95% is not shown. A chain still spends 2 ms a task on
forwarded files. Its workers also idle for 0.6 s more, probably while later members' files are written at the end.

## What is left

- A file's time and permissions are not part of a small file's sight. A task's `chmod` or `utime` makes later readers
  stale by ticket alone, also those that were sent the file, since that may have been the old one. So does any write
  that changes no byte, if the user's code asks for times. The script's own `chmod` or `utime` of a small file is
  treated as a write. A change between runs is not seen.
- An undeclared write to a pending declared path is refused. Later calls have been given the declared version as an
  input, and taking a task back cannot change its inputs. If there are none, the retiring thread could publish
  the version first, but it would need the table's lock, which the script holds while it waits for retirements.
- If the script syncs a declared output before an earlier task that looked for it has retired, a resumed run does not
  put the old file back for that task.
- An append copies the whole file, in the worker and again for each batch in the script.
- Undeclared outputs are stored until the job ends, even if a later task removes them.
- On nodes with no shared file system, the first calls fail once for each file that they find missing.
