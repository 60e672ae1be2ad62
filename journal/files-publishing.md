# Old files, originals and failures

**Problem.** Three things touch the user's own files. An old file must not pass for a pending one,
even to compiled code. A resumed run must not apply an update twice. A failed run should leave what
the line-by-line run would.

**The backstop.** The old file is renamed into a stash, and a dangling link takes its place. I
rejected, without building them, permissions (no effect on root), leases (the opener holds the GIL
that the holder needs) and inotify (it cannot tell the script from the user's `cat`). The price is
that a killed script would leave links behind, so a shell waits on a pipe and puts the files back.
A path that does not exist gets no link: publishing checks that nothing has appeared.

A call that overwrites an old file first cost 363 µs in the script, against 57 µs for a new path
(5,000 files, load average 16). A profile gave 90 µs to `symlink`, whose long target takes a disk
block. Hard links to one link, with less work for each lock and stash, gave 214 µs against 62 (load
average 60).

My first journal numbered stash items, and kept their paths only in an unsynced log. A power cut
could then have let recovery delete a user's only copy. Items are now named after their paths, and
unknown ones are never deleted.

**Originals.** The starting design uploads an original before it is overwritten. But the backstop has
already moved it aside, so keeping it costs no copy at any size and adds no task to the program. I
guessed that this would do alone. A resume on another machine showed otherwise, so the ledger now has
a receipt with checksums and, up to 256 kB, the content. A larger original is only as safe as its
own file system.

Only what the run *saw* is restored: files read by tasks or the script, and absences that the script
tested for. Undoing every output would delete results when a user comments out a finished stage.

Real power cuts found two more faults: a published file came back empty and looked like a user's
edit, and the log held runs of zeros. A file that replaces an original is now synced, and its state
logged, before the rename.

**Failure.** When year 150 raises, the script has already written `restart.nc` again and freed year
149. Keeping replaced versions until all earlier tasks settle would store whole histories of every
member but the oldest. Instead the script keeps 24 bytes for each, and lineage remakes the few that
are needed. That can take as long as the chain did, so the user is told, and Ctrl-C skips it.

**Cost in the script** (µs a call, with a stand-in for the master, idle machine): a pending path read
1.9, written 2.5; an unchanged file on disk 4.4; a path never seen before 14; a new scratch path 16.
The audit hook adds 0.26 µs to each `id()`.
