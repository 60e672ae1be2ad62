# `--check` as the last net

**Problem.** `--check` was a second copy of a worker's rules, and had drifted. Run over every case
table, it failed or changed 183 scripts that a normal run gets right. Most had an implicit sync or an
undeclared file, which both work. About 35 crashed in the traps, and about 10 were blamed for filling a
`functools.cache`. Yet it could not find the one thing that it alone should: a compiled model that
carries state from task to task.

## Faults and notes

What works is now a *note*, which names the line and leaves the exit status 0. The rest were bugs.

| Cause | Fix |
| --- | --- |
| Any change that would make the script describe its code again counted as a changed global | Each place is compared by itself, and caches are left out |
| An argument was compared with a copy of itself, and a copy of a KD-tree or a memory map differs | A worker's test comes first: has the encoding changed? |
| A global that cannot travel was a fault, though no task used it | Left to the normal run, which says so if one does |
| An accumulator got copies of its operands, so the run was not the line-by-line one | Each update is made at once, through the same handle |
| pandas and `heapq` refuse a trapped object, and no gate runs here | A profiler takes the traps away before a library's code |

Nine of the 1,004 cases that a normal run accepts still differ. Five declare `Write` and read it, which is a wrong
declaration although a normal run copes. Three look at the class of a trapped or blank object. One needs
`retries`.

`--check` does not repeat every error of a normal run. Of 144 refused cases 86 pass it, most of them
with results that share a part of an argument. Those are loud anyway.

## Finding what nothing shows

A task leaves a variable, a directory or a library's data changed. Whether a later call reads that is
hidden in compiled code, so only an experiment can tell.

| Option | Verdict |
| --- | --- |
| Fail whatever a task leaves | What we had. It fails `os.environ["CASE"] = case` before a task's own program. |
| Run the whole script twice, in copies of the folder | Not built. The copy must be made before anyone knows that it is needed, and may be terabytes. Paths differ in it. An absolute path leads back to the user's files, which are then updated twice. And a difference names no line. |
| **Try one call, in forked children behind a worker's view** | Same paths, and only what is written gets copied. The child can undo anything, even a library's pointers, since it is thrown away. |

A line's first two calls that find such state are run as things are, and again without the state. If
results, output or files differ, a third run as things are rules out clocks and unseeded draws. Scripts
whose tasks leave nothing are run once, as before.

Temporary folders are used in place by a worker, and a trial must not: `tessel.scratch` lies there.
A trial cannot fork OpenMP's threads or hide a write to a mapped file, so those calls get a note. The
script's own programs are never tried, since one may be `sbatch`.

## Two more that only `--check` finds

| The script | Right if | Wrong if |
| --- | --- | --- |
| `model.f(out)`, with `out: Write` | `out = x` | `if (.not. out > x) out = x` |
| A task calls `os.link(restart, latest)` on two arguments. A later one runs `./model restart`, a `WriteFile`. | `model` removes the file and makes another | `model` truncates it, so that `latest` changes too |

**The blank.** The docs said that `--check` found this, and it did not: it gave the routine the same blank as a worker
does. Now a line's first two calls with a blank are tried with it, with the real contents, and with a huge value. The real
contents alone miss a running maximum that starts from zeros and rises. That is three more runs of two calls a line.

**The link.** In a normal run the two names are two files. That was meant to hold in every run, and did not: within one
unit, outputs were handed on by a rename, which kept the link. Of 300 equal members, 171 saw the change and 129 did not. A
linked output is now copied. `--check` follows the inode, and reports a change while both names exist.

This pair is weaker than the others, since a worker could tell the two programs apart if it gave the task the old file.

| Option | Why not |
| --- | --- |
| Wait at a call that may link, and make the link on disk | Each member that ends with `os.link(restart, latest)` would run alone. |
| Mark the version, and refuse a change in place | It refuses a script that has since removed `latest`, and misses a `ReadFile` that was linked, a `WriteFile`, and the script's own writes. |

## Which cases are refused

A case marked "may stop" passed either way. Of 321 such cases, 180 gave the right result, so any of
them could have become a refusal unseen. Now a mark means that the run must stop. Of the 141 that do,
139 were refused or wrong on 0.2.0 too. The other two came from running operations on pending values as
tasks.
