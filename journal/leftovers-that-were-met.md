# Which leftovers return after an edit

Four reproducers got stale files back, with status 0. The rule was that a leftover returns unless a later run has dealt with it.
But an undo leaves nothing for `rmtree` to remove, and a version that is replaced before it is shown never reaches the disk.

| Option | Verdict |
| --- | --- |
| Note more kinds of removal | Each of the four needed another, and a removal of what is absent has no event. |
| Never return anything | Safe, but a user who goes on from member 4 finds members 0 to 3 gone. |
| Return only what the new run could not have met | Chosen. That run would have done the same with the file in place. |

A run has met a path if it looked for it, listed its folder, made, removed or declared it, or did so to an undone folder above it.
A bare `mkdir` does not count. `os.makedirs("a/b")` does look for `a`, and nothing tells that from `rmtree("a")`.

The guesses by a file's name are deleted, with the watch on random tokens. So a part with a random name now returns beside its
successor, unless the run lists or declares the folder. Two runs under Python leave the same. Saving whatever has a new neighbour would
mend that, but is the second option for most ensembles.

An edited run that makes a file beside a stopped run's, and then lists their folder, now asks. It may be an analysis, or have made
the same part under another name, and only the names told those apart.

## Wrong guesses

- **That an unedited resume may ask whenever it misses undone work.** Each run misses its own checkpoint, and a fast resume writes none.
- **That a file which the stopped run had missed is such a checkpoint.** `touch` and `shutil.copy` miss their targets too. Now only
  the looks that both runs made are left out.
- **That any listing is a miss once a cache has been filled.** A model-run tester's `first_use_of_cache_makes_resume_ask` and
  `crash_report_makes_resume_ask` were refused after a plain stop. A listing now counts only after an untracked change, and only of a
  folder in which the run made nothing.
