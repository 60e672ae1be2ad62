# `make` compared a pending file with an undeclared one, and got it wrong

- **Found by** a reading of the code. It was listed with no test.
- **Showed** as a restart that was not rebuilt, or was rebuilt in vain, with status 0.
- **Cause.** Programs' times were checked only among undeclared files, and only if the whole task left one of them unopened.
- **Fix.** The view notes by process which files it took the status of, and which it opened. If one took several and opened none
  of those, their order is checked like Python's. A `statx` for the time alone gets the script's time.
- **Cost.** Such a call runs again if the order was wrong, even if it only tested for both files. Each file that is opened takes
  one more row in the table.
- **Test.** The cases of `tests/files/cases/times.txt` from `make-compares-a-pending-file-with-an-undeclared-one` on.
- **Left.** Times that separate processes read, as with `date -r`: `pending_file_has_made_up_time`.
- **Cost in plain use,** found by a model-run tester. `[ -f restart ] && [ -f namelist ]` makes the same system calls as `-nt`, so such a step
  runs twice if the script wrote its namelist while the restart was pending. Eight members of four 1 s steps on four slots took
  63 runs and 19 s, against 32 and 11 s in 0.4.0. They stay parallel, and the run names the line and the remedy: `existence_tests_run_a_call_twice`.
- **Tried and undone.** Leaving out programs whose names end in `sh`. A name then decided an answer, and a shell's `-nt` stayed wrong.
- **Rejected.** Undoing the whole fix, since a restart that is silently not rebuilt is worse than a step that runs twice. Dating a
  pending file at its call would avoid the second run, but workers would have to be told when each call was made.
- **Why no small fix is left** for `existence_tests_run_a_call_twice`. The two shell lines make the same calls and need different answers, so only a
  first attempt that shows the right order helps. Its worker has no clock reading for the earlier call, which would be a new field of every call.
