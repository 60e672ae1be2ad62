# What became of a file

## The problem

A call that only writes a path does not wait for the last writer, and so runs without its file. Four open bugs came from what that file
would have changed: bytes that a program left in place, permissions that an overwritten file keeps, a protected folder, and a renamed log.
In each, Tessel had a guess where it needed a fact. A writer said its size only if its own program seemed to be of the kind that
overwrites. Permissions were found by reading the task's code for `chmod`.

## The options

| Option | Verdict |
| --- | --- |
| Wait whenever the old file is touched | Of 20 ordinary writers, 9 open it without emptying it, and all three netCDF writers read it first. Loops that reuse `history.nc` would be serial. |
| Keep the facts in the version | A version that a later call replaces may never be stored, and that is just the one that is asked about. They go in the ticket. |
| Give the inherited permissions as the file is published | Tasks that read it meanwhile see others, and may copy them. |
| **Every writer says what it left, and every overwrite of a pending file is checked as it retires** | Chosen. A call that finds other permissions than it left runs again, on a stand-in that has them. One that may have left old bytes runs on the real file. A call that removed or replaced the file takes nothing from it. |

A version that holds no file now says whether its folder is there. The seeded scenes of `test_interleavings.py` found that a folder was lost with its last file.

The script asks for a ticket early if it uses an output whose folder the task had to make. A renamed log follows unless another
process has it open, where any running program used to stop that. If it cannot follow, the call is refused: the worker has seen the rename, so nothing is guessed from the content.

## The cost

The result of a call that overwrites a pending file is withheld until all earlier tasks have retired, as it already was for netCDF.

Sixteen members on four slots all write `history.npy`, and add it to a sum. Release 0.3.2 and the new code took turns, on a machine with a load of 60.
The new code has other changes too, so this is an upper bound. Its wall times for empty tasks are mostly noise.

| | 0.3.2 | New |
| --- | --- | --- |
| 320 steps of 50 ms, seconds | 4.42, 4.34, 4.41 | 4.33, 4.42, 4.49 |
| 4,800 empty steps, seconds | 8.62, 1.88, 5.35 | 2.36, 2.79, 3.20 |
| The same, the script's CPU | 0.38, 0.32, 0.31 | 0.57, 0.66, 0.64 |
| The same, peak stored MB | 1.7, 0.9, 1.9 | 4.0, 3.9, 4.0 |

## Not done

The plan was to repeat each rename and link on the real inode, and delete `followers.py`. That changes how files are published, which was being rebuilt.
The search of the code for `chmod` stays too. For a lone file it now only spares a second attempt, but for the files inside a pending folder it still decides.

## Times

`os.stat(path)[stat.ST_MTIME]` gave the present time, since inputs got their real times only if the task's code had `st_mtime` or a similar word.

| Option | Verdict |
| --- | --- |
| Put every input's time in the call | A script that writes its inputs would never resume. |
| See whether the task looks at a time | Every `open` in Python asks for the file's status. |
| Change the answer of `stat` in the library | Static programs would not get it. |
| **Send the times after the description, outside the fingerprint, and always set them** | Chosen. Cached trees stay cached. A large file that is linked from the store gets the time once, and is copied for a call that needs another. |

The words in the code still decide whether a new time makes a done task run again. Folders of over 256 items also go by them, since each call would carry all their times.
