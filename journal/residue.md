# What a task leaves in its process is a write

## The problem

Up to 0.3.2 a worker put a compiled model back after each task, and told nobody. `heat += years` in two tasks gave `[1, 2]` for
`[1, 3]`, with status 0. Changes to a cached value were refused, or excused if the class's text looked like a memo, and changes to a
`cached_property` were lost unless the task's text showed them. Seven open bugs were of this kind, and each earlier fix had added a
pattern that the next script went round.

## The rule

After each task, read the state of each *holder* that it used. What differs from a new process is its *residue*, and goes in its
ticket. The script keeps the line-by-line state as calls retire. A call that started from another state gets a *trial* from the true
one, until its line has shown that the difference does not matter.

A prototype outside Tessel ran 37 ensembles of 24 calls. Of 15 that need hidden state 14 were right. None of 22 ordinary ones was
refused: 10 needed no trial, 11 needed one to three, and a model that counts its calls ran in order.

## How the state gets to a trial

| Option | Why not, or why |
| --- | --- |
| A new fork for each task | 10 to 24 ms more, and 35 to 147 with xarray or Matplotlib. It also sees no dependency. |
| Replay the calls that left it, as the prototype did | Their arguments are freed by then, and their undeclared files may have changed. Running in order needs one worker that never dies: after a fault or a resume, all earlier calls run again. |
| Run the calls in the script | Right, and it stays for a model that the script has changed. But by the first trial the later calls are submitted. |
| **An image of the changes, with pointers as names** | Chosen. It is a value like any other, so faults and resumes need no new code. A trial is the call taken back and given a start, so its result is the true one, and nothing runs "behind the view". |

The price is that some state cannot travel: an open `FILE *` or Fortran unit, or a block that another library allocated, such as a
long `std::string`'s. A call that leaves such state is tried by running twice in one worker, which misses a dependence on other arguments. If that differs the job stops, and a
note in the ledger has the next run keep those tasks in the script.

For the same reason the name patterns in `homebound.py` stay, against the plan. They now choose only where a set-up task runs, and
without them a set-up that opens files, which 0.3.2 ran rightly, would stop once. The patterns for f2py's and Cython's own variables
stay too, and so does `side_writes.py`: it serves results that the script has not synced, and `defaultdict`s, whose listing no trap sees.

## Seeing who uses a library

- In a worker, the library's code pages are dropped before the task, and `/proc/self/pagemap` says if any came back. That needs no
  signal handler, which a task's `faulthandler.enable()` would replace. Names in the task's code count too, since a page can be
  reclaimed, and a variable can be read with no call.
- In the script, the use has to wait, so the code is made non-executable and the fault calls Python. The gate cannot do it: it skips
  calls with constant arguments. Hooks on each wrapper's type would miss Cython's and pybind11's functions.
- Blocks are known by pointing the library's own imports of `malloc` at hooks. Guessing from glibc's headers cannot tell a model's block
  from a `FILE`, and stays only for blocks from before the load. The hooks clear each block, or old bytes would look like pointers.

## Wrong guesses

| Guess | What broke it |
| --- | --- |
| One trial that leaves the same value shows that a variable is overwritten | Member 0 left an allocated array of zeros, so member 1 proved nothing. And `sums[month % 6] += x` passes while the months differ. Evidence is now kept apart for calls that write on top of earlier changes. |
| What differs between two clean runs is noise | A model that seeds Fortran's generator in its first call differs between clean runs of the others. That generator is now state only once it is seeded. A variable that the call only reads is never excused as noise. |
| A repeat of the first run starts as that did | A worker keeps what a cached object loads lazily, and tells only its digest. The repeat then began from another value, and a real difference passed for noise: wrong in 3 of 10 loaded runs. |
| To look at all of a holder's variables for each call costs little | A cached object or a memo's entry for each of 3,000 members took 44 s and 12 s, against 0.2 s. Digests are now sums over pieces, and a proven line's calls are judged by their own entries: 0.6 s and 0.7 s. |
| Addresses are far above ordinary numbers | Debian's Python is linked at a fixed address, and its heap starts near 10^7. There a word counts only if it leads to either end of a block, or into a small one. |
| Every library outside the system's folders is the user's model | A site's own HDF5, or a preloaded allocator, would have left state that cannot travel in every task, and the script's next use would have stopped the job. A library that the user loads is followed, with those beside it or the script, and [most that it needs](model-state.md). |
| Every call leaves a ticket | One that dies for want of an allocation does not. Its crash is now withheld, and it runs once more. |
| A done call can always run again | Its blobs were kept only as 256 MB of spares. They are now kept, up to 1 GiB, until it has retired. |

## A cache that drops entries

The first version kept a changed entry for ever, so an `lru_cache(2)` with three keys gave 6 where Python, having made the entry again,
gives 3. A worker's own cache has had other calls and cannot tell. Tickets now name the keys that a call may have used, and the script
keeps the order of use. A hit runs no Python, so that order is known only while each call looks up once. Otherwise, with more keys than
room, changed entries count as unknown: memos pass their trials, and a call that builds on one stops the job. Refusing every change to a
full cache would have stopped the memos too.

Of 50 random scripts one was still wrong: trials that had left other entries alone vouched for a call that read a dropped one. With that
evidence kept apart, 107 of 110 were right and 3 were refused. Two of those were refused again when run in the script, since another task
then changed the script's own entry. The cost was not measured.

A cached frame or dataset of over 1 MB was not watched, in 0.3.2 either. A copy to compare with would double a worker's memory, so it gets
an outline. After each task that has a hit, that takes 4 to 6 ms for 80 MB of numbers, and 80 ms for a million strings (busy machine).

## What it costs

400 tasks of 50 ms on 4 slots, as a share of ideal speed: 0.3.2, and then this, three times in turn. The machine was very busy (a
load of 75 to 92 on 32 cores), and the new figures include the other changes of the same day.

| Tasks | 0.3.2 | Now |
| --- | --- | --- |
| Plain | 92.5, 94.3, 92.9 | 92.8, 94.4, 94.7 |
| Read an array from a `functools.cache` | 92.6, 93.2, 94.1 | 92.4, 92.9, 93.6 |
| Also run an f2py model that fills two work arrays, whose own time is not in the ideal | 79.6, 76.3, 79.1 | 77.3, 69.0, 74.0 |

A job that leaves residue and fits in one wave lasts two task lengths, or up to five if it needs several trials. Tickets stay until
the job ends, so they hold values only up to 4 MiB, and 8 MiB more for each second that the task ran; and past 1 GiB in all, hardly any.
A line that runs in order stores its changes for every call.

## What stays open

A model that reads old state only for an argument that no trial had is still wrong with no error. A trial for every call finds it, at
twice the CPU or more, so that is `--check`. A normal run tries a line's calls again after 32, 64, 128 and so on. A pause
measured in time, as at first, let a wrong result differ from run to run. A fixed share would not do: trials hold up retirement, so one in 64 would cap a job at 64 slots.

That gap is no proven limit, since a second run from the true state tells the two scripts apart. Three ways to close it were weighed, and
none was built or measured:

| Way | What it needs |
| --- | --- |
| See whether a call reads a changed cell before it writes it | Page protection sees only the first access to a page, which holds many variables. Each later access needs a single step and its width decoded, and aarch64 has no single step without a tracer. |
| Give every call a trial, many at once from foreseen states, as `variables.md` does | Twice the CPU for any model with a work array, and an image stored for each call. A clock in a variable spoils the foresight. |
| Run each stretch of consecutive calls in one worker with no reset, and try only its first call. If that leaves the same digests from the true state, the others have started from the true state, which is a proof. | The master must place such stretches, and trials must run many at once. It costs one trial a stretch, so a job of one wave still pays twice. A model that leaves part of an array as it found it proves nothing this way. |
