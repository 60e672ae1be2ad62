# Programs that the script waits for are recorded calls

**Problem.** A resume undoes all changes of files, so done-markers no longer skip a model that the script runs itself. A script whose
programs outlast an allocation would never end.

| Option | Verdict |
| --- | --- |
| Undo, and run them again | Right, but never ends. It is what every doubtful case falls back to. |
| Replay in a private view, and never undo | The script sees no marker there either. Every read must be redirected. |
| Let markers stand, as 0.3.2 did | Which lines a marker skips is a guess. 58 of 120 random scripts ended wrongly with status 0. |
| **Record what the observer saw each program find and leave** | Chosen. An edit of an input runs just the programs that found it, which markers never did. |

## Choices inside it

- **A replayed program is still a process**: a shell that prints the recorded text. So pipes, `wait`, `communicate` and timeouts need no
  imitation. A wrapper process around every program was rejected, since it changes the pid, signals and the error of a failed `exec`.
- **Output to a file is read back from it. Other output passes through one relay process**, with a terminal for a terminal, so that it streams and is buffered as before. The
  prototype showed it only at the end. A thread would die with the script, and give its background programs SIGPIPE. A `tee` for each
  program cannot say when it has passed everything on. The script's own standard error is not relayed, as for tasks, unless it is the
  same pipe or file as its output: `less` reads its keys from that terminal.
- **Whether an inherited input was read** is seen with inotify, or by a file's offset. Refusing all terminals and pipes would have left
  interactive users with no replay.
- **Files of over 4 MB are never copied.** A later run finds them among the leftovers by inode. If the job removes, replaces or empties
  one first, the observer links it into the store. A link made at once was rejected, since gzip refuses such a file.
- **Variables that describe an allocation** count only if the command, or a file that the program read, has their names. Counting all
  would replay nothing under Slurm, and counting none would replay a script that names its folder by `$SLURM_JOB_ID`.
- **A file from before the job counts with its time** if the program only asked about it, or `make` would miss an edit of equal size.

## Wrong guesses

- A look was noted under the path as spelled. A run script that links its forcing into place and reads the link then had no look at the
  target, and would have been replayed after an edit. Both paths are noted now.
- A write that failed for want of its folder was no look, so the program was replayed though the user had since made that folder.
- Every program's output was relayed at first. After a wait that Tessel does not see, such as asyncio's, the script's next line then
  overtook the program's last. Now only `run`, `call` and `os.system` are relayed to the script's own pipe or terminal. What a process
  that they leave behind prints can still be overtaken there, by the relay's delay.
- Threads' programs that added to one log got a row twice: one's copy of the log was taken just after another's row. A call now stays open
  until its outputs are kept, and a replay only appends what it added.
- Local MPI was thought to need only its own connections exempted. Open MPI also tries every X display. A refused connection now counts for nothing.
- Searching the files read for variables' names took 30 ms a program, since `/lib/.../libc.so.6` is not spelled as an installed path.

## Cost

Milliseconds, three runs in turn on a very busy machine (load 45 on 32 cores).

| | 0.3.2 | Not recorded | Recorded |
| --- | --- | --- | --- |
| `sh -c "cat a > b"` | 6.6, 5.6, 8.3 | 5.2, 5.1, 9.8 | 15.5, 26.2, 33.9 |
| A program writes 500 MB, which is then synced | 573, 537, 501 | 583, 551, 429 | 805, 826, 860 |
| 200 MB through a pipe | 281, 278, 262 | 291, 236, 198 | 427, 551, 519 |

## Left

These run again, which is right and slow: a large output that is later changed in place, such as a growing history file; a reader of a
task's output of over 256 MB; `Popen(stdin=PIPE)`. A replay does not repeat a signal that the program sent, or see what it read in `/proc`.

**Tests.** `tests/resume/test_recorded_programs.py`.
