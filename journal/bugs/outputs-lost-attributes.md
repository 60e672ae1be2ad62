# Outputs lost permissions, owners and folders' times

- **Found by** model-run tests of the script's files and of shared clusters.
- **Showed** in four ways. A program made its output private, and a later task's rewrite could be read by all. An undeclared folder that a
  task had write-protected stayed writable. A folder lost its date, and an output its owner.
- **Causes.** A write did not see the version before it. Folders were made writable, to be filled. Versions held neither owners nor
  folders' times.
- **Fix.** A folder is protected after its batch
  of writes, and opened for later ones; a later task's `chmod` of it is passed on. Stamps can hold an owner, and a folder's time until
  a name in it changes. The worker looks for those only if a hook has seen them set.
- **Tests.** `tests/files/cases/attributes.txt` and `tests/files/test_protection.py`.
- **Cost.** A stamp with an owner has a fifth field.
- **Rejected.** Making every writer after a program wait: each loop that reuses a name would run in order.
- **Tried and undone.** Making only writers from other functions wait. Two tasks that took turns at one name then ran in order, and so did all
  its later writers, and a resume of an older job ran them again.
- **Still lost.** Permissions that a compiled program or a library sets, when a later task only writes the path. Owners and folders' times that
  a static program sets.
- **Since.** Undeclared writes carry an owner's stamp and a folder's time too. A folder that is made to hold a declared output is protected
  once nothing in it is pending, if its task has settled by then. Later, the script may have changed it. Until then its worker could not
  even take the output from it, unless it ran as root.
- **Scripts in other languages** that a task names are searched for `umask` and `chmod` too, in jobs that began after 0.3.1. For compiled programs, two
  rules were weighed and not built. Checking each later writer as it retires gives it uses, and so keeps all versions of a reused name. Passing the
  mode on when the file is put on disk has that wait for the earlier writer, and leaves readers, and a resume's checksums, with the wrong mode.
