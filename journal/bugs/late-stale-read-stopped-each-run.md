# A late stale read stopped run after run

- **Found by** a model-run tester. 0.4.0 has it too.
- **Showed** with no fault: 600 steps read an undeclared file, a task rewrote it, and the next step was stale. The job stopped and discarded the
  done steps. The same command often did so again.
- **Cause.** The line had earned trust (`keeping-for-undeclared-files.md`), so the stale call's input was gone. The steps that were to make it
  again found the new file. Each resume trusted the line afresh.
- **Fix.** A stale call of a line with 16 checked ones is noted in the ledger, and later runs never trust that function. Of four
  trials that stopped without this, two stopped again. Of three with it, none did.
- **Cost.** Those later runs store each of the function's inputs until its call is checked. A line that is stale at its start, as after a
  task that prepares a file, is spared that.
- **Test.** `tests/undeclared/test_straying.py`.
- **Second fix, for the first stop.** A unit stores a trusted reader's input if an unchecked call of an untrusted line lies between that input's
  producer and the reader. The spare reserve then keeps it. The marks that say so were there already, for replaced files.
  `tests/resume/cases/late_stale_read_keeps_done_steps.sh` failed 1 of 2 runs on `c57ca8d3`.
- **Its cost.** A chain that reads undeclared files stores its state once for each such call between its steps. That was not timed.
- **Left.** A writer whose line is trusted too, and inputs beyond the reserve's 1 GiB: `late_stale_read_discards_done_steps`. Never to trust a line
  that reads a file took 62 s for 2.8 when it was measured, and stored 51 GB. A model-run tester added two unsynced writers that declare the file, in 2 of 6 runs:
  the first one's version seems to be freed before its trusted readers are checked.
