# A resume ran a program again without the files that the job had used up

- **Found by** a model-run test of the client's resumes: `merged_parts_lost` and `archived_folder_lost`.
- **Showed:** A program merged or packed old files, which it or the script then removed. The resume made the output again without
  them.
- **Cause:** The script's hooks do not see what a program does, so only listed commands were undone (`first-content-not-kept.md`).
- **Fix:** Observe, and judge by the result. inotify tells what a program reads, writes and removes in sight (`sights.py`). Once an
  input that the job began with has gone, that work is journalled (`works.py`). A resume copies its outputs, runs the command, and
  compares (`reruns.py`). A run that changes nothing, as of `tar r` with no files, passes as before. One with no new input gets the first
  outputs back, and its own are saved. One with an input that the user added goes on, and what it overwrites is saved. Any other is
  undone and refused.
- **Test:** `tests/resume/test_spent_inputs.py`.
- **Cost:** For each program, up to 256 watches, a listing of 4,096 names, and checksums of 4 MB of inputs. For spent work, checksums of
  64 MB of outputs, and on a resume a copy of them. The journal has new lines, `work` and `spare`, which older releases ignore.
- **Rejected:** Hard links as copies before the program: `gzip` refuses a file with two names. Bringing removed files back for any
  program: one that adds then adds twice. Guarding each file that a program changes in place: `sed -i` in a loop over settings would
  be refused, though it is right. Acting without the exit status: a model that was interrupted must go on from its restart file. So
  `os.system` reports its end, from the same function object, since calls are lifted and fingerprinted by it.
- **Found while testing:** Tessel's own read of the script's text was taken for a new input. Loaded modules are now left out.
- **Still open:** Files out of sight; programs in the background, on other threads or in forks; `kill -9` while the program removes
  its inputs; an output that the script has removed too, or that its command does not name and that has no room for a copy; appends;
  a listing that lacks what the program removed. If an input has gone and the user corrects another, out of sight, the first output
  goes back, and the corrected one is only saved.
- **Tried and undone:** The same observations served against `program_changes_input` and `program_output_replaces_input_twice`, which
  stay open. If a program only changed a task's input, or the script moved its only output onto its input, a resume put the original
  back. If it changed other files too, its first output went back, or the second change was refused. A model-run review showed four
  scripts that 0.3.1 resumed rightly and this did not. Each is now a test:
  - A loop over a listing folded each part into one file and removed it. The file went back, and the parts were gone.
  - A program merged a model's parts into an old file. After any edit of the script, the file went back without them.
  - The user corrected an input out of sight. The second run passed for a repeat, and its output was overwritten.
  - `ncatted` set the units of a task's input and wrote a log. The file's history differed, so the resume was refused.

  Putting a file back is right only if all that went into it will come again, and a second output that differs does not show a change
  made twice. Neither can be told from what is in sight. So only an input that has gone now makes a work spent. If the program
  makes that input again, as a cache, its new output stands and the first is saved.
