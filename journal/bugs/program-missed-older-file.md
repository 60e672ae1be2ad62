# A program did not see the older file at a WriteFile

- **Found by** a model-run test of the script's files.
- **Showed** as a model that refuses to overwrite its output, and overwrote last month's.
- **Cause.** A task finds nothing at a `WriteFile`. Only Python code and shell scripts were searched for signs that it wants to.
- **Fix.** The call says where a file would be, apart from its fingerprint. A task that looks there finds a stand-in of one byte
  (`preload/stand_ins.c`). If it empties, removes or replaces that, nothing more happens. If it leaves it, reads it or moves it, its uses
  get a read that is always stale, and it runs again with the real file. Its ticket keeps up to 64 MiB of that, in case it is made again.
- **Test.** `tests/files/cases/older-files.txt`.
- **Cost.** Such a task runs twice. If the old file is an earlier task's, that one
  may run again too, and the job stops, resumably, if it is not repeatable. The resume then keeps each replaced file until its replacer has settled. A job that meets an old file records one note, with its time of starting: a resume takes a later file for its own.
- **Rejected.** `ReadWriteFile` for every task that starts a program: that changes fingerprints, and orders every loop that reuses a name.
  Running again after any look: `cp`, HDF5 and Fortran look first. An empty stand-in: `test -s` would overwrite.
- **Tried and failed.** Counting every read: netCDF reads a signature in the file that it is about to create, so each such task ran twice.
  A bare `open` by the process that then empties or removes the file is now excused, as is a stream that is closed unread.
- **Still missed.** A program that really reads in that way. Files inside a pending folder.
- **Regressions,** found by a model-run review. A stand-in appeared where the last writer had removed the file, or written none. Workers now
  note such outputs, and a task that saw a stand-in for one runs again with nothing there. A failed `cp` onto a file over 1 GiB was refused;
  a file that the task leaves in place is now sent whatever its size. See also `tests/files/test_reused_names.py`.
- **Undone.** Keeping an earlier task's file for each replacer that starts programs spared that stop, but a model-run review found that
  it filled the stores, and stalled a loop that reuses a name. The stop is an open bug, and its test an expected failure. Keeping a bounded
  number would not end it: the script runs ahead, and has given up all other versions before the first task shows its need.

## Programs that open the file whether or not it is there

- **Found by** model-run reviews of that fix. SQLite made a new database, and `touch` with `>>` a new table: the old rows were lost.
- **Cause.** An `open` with `O_CREAT` counted as replacing the file, though without `O_TRUNC` it keeps it.
- **Fix.** The program still creates the file, and then finds two bytes of bait in it. The attempt is stale if the bait is left or has been
  read, which its time of access tells, or if the file has a hole. If the program writes over the bait and ends the file there, as Fortran's
  sequential `WRITE` does, the old file is irrelevant. Otherwise it must have written as many bytes as the old file has. That size comes with
  the call, apart from its fingerprint, or from a note of the task that wrote it.
- **Test.** The last five cases of `tests/files/cases/older-files.txt`, and the last of `tests/view/cases/foreign.txt`.
- **Cost.** Such a task runs twice. A new kind of note, and of read.
- **Rejected.** An empty file: gfortran then never truncates, so its overwriting looks like its appending. Running again whenever there
  is no truncation: each stream or direct output would, and a loop that reuses a name would run in order. Hooking `read`, which streams,
  mappings and static programs pass.
- **Still missed.** A gap of less than a block between two writes. A read by a program that then overwrites the file, if it does not
  truncate that, or the node's disk keeps no times of access: counting it had programs that read back their records run twice. The tail of a longer file that a pending task wrote in another way.
- **Regressions,** found by model-run reviews before any release. The sizes changed the description's length, which is in the fingerprint, so done calls ran
  again; it is now corrected (`test_members_that_write_one_path_can_be_moved`). A log that Fortran opens and leaves empty had the last writer made again; an
  empty file is now given without that. If gfortran's shared library opened it and nothing else used it, it counts as covering nothing, so the call runs once.
- **Regressions,** found by a model-run review before any release. The bait made an empty older file seem to hold two bytes, so a header
  was left out. A task that wrote over a bait now runs again if the older file is empty (`a-header-is-written-to-an-empty-file`). And a
  loop that refills one dated database now stops once. That is kept as a known issue, since the old bug lost rows silently.
