# What a resume does about changes between runs

## The problem

A resume undoes the stopped run. What becomes of that run's files after an edit had grown two sets of rules, one for returning a
leftover and one for having missed it, and they disagreed. Random programs of operations on paths, killed and then edited, got back
files that the script had removed. A mend hid that, by counting a tested file as an input only inside the job's folder. And several
resumes that 0.3.2 got right were refused.

## The rule

`undo/footprints.py` asks one question of each undone path: has a later run dealt with it, by changing it, by removing or renaming a
folder above it, or by making a stand-in?

| The new run | The stopped run's other files |
| --- | --- |
| Is the same | Are saved. |
| Is edited, and did not look for them | Return. |
| Is edited, looked for them, and dealt with none | It is an analysis. It is undone, and run again on top of them. |
| Is edited, looked for some, and dealt with others | It is undone, and asks. No order of the two runs gives its result. |
| Has other variables, and dealt with none | They are another member's. They return as a stopped run, which the next run undoes. |

## Analyses

| Option | Verdict |
| --- | --- |
| Keep the files whenever a tested file has gone | A flag that only caused the crash looks the same, and the updates would double. |
| Return the files at the first look for them | A done-marker is such a look. Up to there, a resume and an analysis are the same run. |
| Ask at the end, as before | Never wrong, but 0.3.2 needed no flag. |
| **Decide at the end, and start the interpreter again** | Chosen. Output that follows the first such look is held, for 20 s at most. |

Standard error used to show both goes. Asking whenever it had been written to would refuse each analysis that logs. A spool in the script
would lose a crash's last words, and programs that inherit it. Skipping as many lines as were shown, as for standard output, is upset by
notices. So a small process holds it from the run's start, until the run redoes a file, ends or dies, or for 20 s. The price is that
an edited resume's log can come that much later. Tasks' own standard error still passes: a task may run twice, by the stated limit.

The script's own lines run twice. Where that could show in another way (piped input, a program
that prints, a server, an untracked path, lines before the import, a notebook), the run asks as before. So it does if the second go
changes one of the files. An analysis that ends with 0 finishes the job, as it did in 0.3.2 and does under `--keep`.

## Edits while the run is alive

The seal tells those by the size and time with which the job last closed a file. But a staged output is written by a node, or in the
untracked store, and the script only renames it. So its edit passed for the job's: the resume did not ask, and saved it among the
leftovers. That held for every large output, and for a small one if it was written ahead (23 of 80 runs on a busy machine). A `chmod`
or `utime` also made the observer forget the time, which hid any later edit that kept the size.

Now the observer remembers both when a file is moved in, and takes the time again after such a call (0 of 80). That is one more `statx`
for each; it was not timed.
Hashing at publication would also catch an edit that keeps size and time, but would read every output once more.

At first that left out the files in a folder that the script moves in, and a file that is open as it moves (9 of 14 edits were undone).
Now the observer walks the whole folder, at one `statx` an entry; that was not timed.
A write through a mapping from before the move looks like a stranger's, so the resume asks.
Excusing it would excuse the stranger's too.

One such test failed once in ten runs. Its edit fell in the same tick as the run's end, and an edited file is left out of the seal. So its
folder seemed to have been left empty, and the file stayed unasked, as a supplied input. A second edit after the end did that every time.
The seal now names the job's files that were edited. After a lost machine it cannot, so there the resume asks about a supplied input too.

The same happened, with no move, to any file that was still open, or had ever been in a C stream or mapping, as by `np.save` or a shell's `>`.

| Option | Verdict |
| --- | --- |
| Ask about all those files | Stops each resume of a script that calls `np.save`. |
| Ask the kernel, by a lease, whether a writer is left | NFS grants none. |
| Take size and time as the last stream closes | Built first. It missed an edit while one is open. |
| **See each write, and count mappings** | Chosen. One that is missed makes the resume ask. |

Size and time are now taken after each write, and as a file's last mapping goes (`intercept/outlets.c`). A stream's writes are seen through libc's
table of jumps, and a static program's by the tracer. `aio_write` is waited for. That is two more `statx` a write, and on NFS a flush, which was not
timed there. Taking only the size would miss an edit that keeps it. Others' rows excuse a new size and time, so the job's own now have a checksum.
An edit [of bytes that are mapped](limits/edits-of-mapped-files.md) is left.

A process that died inside a write left its file unwatched for the rest of the run. Now the resume asks about it. Taking the file as it is when the death
is noticed would excuse an edit in between. A run that is killed whole is not asked about, since any kill of a script that writes [may land inside a write](limits/edits-in-cut-writes.md).
An opening that empties a file counts as a write.

## Databases

Opening a killed job's database moves its log into it, with no before-image. Copying at each `connect` would cost every run the whole
file, so the watcher copies with the seal, and only if a side file was left. A resume opens that copy with SQLite: equal bytes show
that the stranger only read. DuckDB gets the question, and `--undo` works. With no copy (over 1 GB, no watcher, or a reader that came
first), the run stops and wants the original. Before, a reader that came before the seal made even SQLite's rows double in silence.

## What cannot be done

**`dated_part_returns_after_edit`.** Take `write(f"part-{os.getpid()}", result)` and `write(f"part-{station}", result)`. Stop each,
and edit the line that gives the station and so the result. With the ids and the stations both 4727 and then 4790, the two make the
same system calls. The first wants the old file gone, and the second is promised that it is back. Waiting shows nothing more. Asking
would stop every edit that renames an output, and it would come after the work. So the file returns, and the run names it.

`undo/stand_ins.py` used to go by appearances: a scrambled token, or a very different name with the same bytes. So a file named by a hash
of its parameters was saved where it should return. Returning every file would keep the promise, but double each Parquet data set whose
script had a typo mended. So the draws are observed instead (`system/draws.py`), in the script and in tasks: two names stand in for each other
only if both hold a token that the job drew, and are the same but for that. A name drawn elsewhere, as by a program, with under eight
characters of its token, or after a run's first 20,000 draws, returns, as promised. Looks remain a reason to ask.

**`bare_copy_starts_new_job`.** A job stops with `state.txt` at 105. `cp w/* copy` and `printf 105 > copy/state.txt` leave the same
folder, and the second must start a job. A marker file would not be copied either. Comparing new folders with all stopped jobs by
their bytes alone refused unrelated folders in the tests. So a copy is known only beside its source, or with its times.

**`copied_folder_starts_new_job`.** `cp -r`, `rsync` and `tar` take a hidden file along, so there is now a marker. The observer moves it
into the folder before the first update, and the seal takes it away if none stands. That covers kills, Ctrl-C, stopped clusters and lost machines.
Listings in the job hide it. At first the watcher placed it, which left a second open. Putting it there at each start would litter the folders of jobs that update nothing.

A script that ends by its own error cannot have one. It must leave the files that it leaves line by line, and the conformance cases
compare those. The pair: the counter raises at 105, once under Tessel and once under the oracle. `diff -r` finds the two folders equal, so
their copies are. In the second, a run must start a new job, as in any folder that plain Python has left.

## Wrong guesses

- That a file which the job missed, and which is now there, was supplied by the user. A kill inside the job's own `open` leaves one
  too (seed 60). It must be younger than the run's end.
- That only a member's last run matters. Its older, edited runs' files returned for good, and were updated twice (seeds 13, 34, 36).
- That sending output through the spool early changes nothing. It set a variable, and no recorded program was replayed.

## Special cases that stay

Git's index is known by name: `git status` rewrites it, and no general rule tells that from an update. SQLite's side files are too.

## Costs

On a busy machine, an analysis of two members on an embedded cluster took 2.1, 3.8 and 1.6 s. With `--keep`, in turn with those, it took
0.6, 1.9 and 1.1 s. Each start pays 4 to 5 ms for the digest of its variables. The cost for each task, one more test of a flag, was not measured.

## A thousand new seeds

Seeds 10000 to 10999, at `8174c228` on a busy machine: 994 right, 5 refused and **1 wrong**.

- The wrong one, 10320, had another member finish twice between three stops, with an edit. Only the stopped member's newest work was handed to a
  new job. Its older work lay in a run with the other member's variables, so it returned as any leftover does, and nothing undid it. Runs are now
  held back by whose work they hold. The seed is in CI.
- Three refusals were of one kind: the run had removed a hard link of its own, an analysis failed and was taken back, and the link's image was then missing.
  Six short scripts of that shape, which wrote, removed or renamed either name, all resumed rightly.
- One was a queried database, and one took a part with a random name for a stranger's.

Of seeds 31000 to 31059, 31041 was wrong: a replayed `mkdir && cp` printed the script's earlier lines again. Such a command starts while output
still goes to the spool. Its recording took the spool's length for its start, and the real file's for its end. The seed is in CI.
