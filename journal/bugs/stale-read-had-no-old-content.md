# A stale read's right content was gone

- **Found by** a reading of the code. It was listed with no test.
- **Shows** if the script changes an undeclared file after the call, through a handle that was open already, or removes or updates one of over 1 MiB.
  The run starts again with all calls in the script, and is right. One that cannot start again stops: `stale_read_has_no_old_content`.
- **Not fixed.** The script would have to copy, or wait before, each change of any large file, since it cannot know which a task will read.
- **Not shown.** The same for a random, declared output that a later call had replaced, read by a function whose earlier calls had read nothing. The
  one script of that shape ran its reader again, and was right.
  A tester showed it for a task's input: `late-stale-read-stopped-each-run.md`.
