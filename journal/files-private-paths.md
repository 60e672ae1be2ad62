# Where a task finds its files

**Problem.** Many tasks hold different versions of one path at once, on machines with no shared file
system. Each needs a private path with the argument's type and name, and nothing of that path may
leak into results.

**Options.**

| Option | Outcome |
| --- | --- |
| One numbered folder for each argument | Not built. Two spellings of a path, a file inside a folder argument and `path.parent.name` would each need a special case. |
| Change into a private directory, and pass relative paths unchanged | Not built. A relative path with no mode has to keep its meaning in the script's directory. |
| Mount namespaces, so that paths are the script's own | Not built. Many containers and clusters forbid them, so a second mechanism would be needed anyway. |
| **A mirror of the script's layout under a private root** | Chosen. Aliases, nesting and links come out right by construction, and the way back is a prefix. |

A relative argument gets a relative private path. That is what tells `path` from `abspath(path)`
when text is mapped back.

**Cost**, for a call with one small file, on ext4, CPython 3.11 (the task's own work was about 30 µs):

| Step | Before | After |
| --- | --- | --- |
| A new scratch folder for each call: `mkdir` and `rmdir`, then renaming spare folders | 335 µs | 140 µs |
| 13 MB output, over the task's own write: copied into the store, then moved with its index appended | 8.1 ms | 1.7 ms |
| 13 MB input: written out for each call, then kept on a shelf and renamed into place | 3.9 ms | 0.09 ms |

The move first gained nothing (8.9 ms). It renamed over a temporary file, which on ext4 starts the
write-out inside the rename; I had suspected page faults, but mapping and hashing took 0.7 ms. What
is left of a small call (80-100 µs) is spread thinly over its system calls and Python.

Outputs are searched for the private root. Searching 13 MB takes 2.8 ms, so only the two ends of a
large binary file are read, where formats keep their metadata.

**Write means blank, except where that loses files.** Line by line, a `WriteDir` task finds the old
files and may leave them. Replacing the folder would delete a user's files, and merging would keep
those that the task meant to remove. So a folder that exists on disk acts as `ReadWriteDir`. Between
tasks the writes stay independent, and a comparison of the names in each version reports a gap.

**A `WriteFile` that the task looks at.** "Nothing is there" and "the sequential result" conflict for
`if not out.exists(): ...`. The result wins: if the code, or a helper that gets the path, asks for the
file or begins by reading or appending, the mode becomes `ReadWriteFile`. A wrong guess costs only
parallelism. Watching `stat` in the worker was the other option, but libraries look before they write,
and it could only give an error. `--check` still reports the declaration.

**Modification times** would be part of each call's fingerprint, so `touch` or a fresh checkout would
discard finished work. They go only to a task whose code asks for one. Outputs are dated in program
order when they are published. Keeping the old time of a file that comes back equal inside a directory
was rejected: a deterministic rerun would then leave all its outputs looking old.

**Paths as text.** `path.split(".")[0]` was "" for every relative path, and `plt.title(path)` drew the
private one. A subclass of `str` breaks "the same type", and cannot know whether its text is about to
be opened. So the task's code is rewritten where a path meets such an operation. Most are done on both
spellings, and the private result is kept if it maps back to the true one, so `out[:-4]` can still be
opened. My first version gave the script's spelling to `json.dump`, to padded fields and to anything
named `md5`. That would have broken a namelist for an executable, and the user's own checksum helper.

**Scratch.** A path's versions are freed when its objects die. Two idioms defeat a plain finalizer:
`Path(path)`, which copies pathlib's fields without calling any method, and a task that returns its
output path. So the object has no fields of its own, and freeing waits for the tasks' reports.

**Files beside an input.** `Path(p).with_suffix(".json").exists()` was silently false. Linking every
neighbour into the mirror would cost a listing of the archive at each call, so a link is made only
where the code asks for, lists or reads a name that it made from a `ReadFile`.

**CDO and NCO** put their command line into each output's `history`, so every such task was refused.
Replacing the bytes in place was rejected, since HDF5 checksums its headers. The attribute is set
through `netCDF4`, which gives the right text and perhaps other bytes; the line has the time of day in
it anyway. Checked with conda-forge's `cdo` and `ncks`, on netCDF-4 and 64-bit offset files.
