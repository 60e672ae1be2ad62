# A task's listing, and outputs that arrive meanwhile

## The problem

A task that globbed a folder of earlier tasks' declared outputs missed members, with status 0, in 1 of 1,200 loaded runs of one
script and 5 of 1,900 of another. Three threads put outputs on disk while a fourth checks reads, so more of the kind were likely.

## Finding them

Loaded runs cost 1,200 CPU-seconds or more for each hit, and say nothing of the cause. `tests/undeclared/scheduler.py` runs inside a real script
on a real cluster. It lets one actor go at a time: the script, the thread that shows outputs, the one that retires tasks, or a task
that asks before each look. A seed takes the turn from a thread at any line of `script/files`, and most often just after a change to
the disk. To stop a task in the midst of a listing, which is C, the test has the kernel signal each read of the folder (`F_NOTIFY`).
The cluster's own timing is not controlled: the scheduler waits until it is still, so a seed nearly always repeats its order.

| Found | By | Cause |
| --- | --- | --- |
| Members missed on a first attempt | Reading; then a fixed order | The worker listed the folder again as the task ended, and reported that. Outputs shown in between made a short listing look right. Only undeclared writes were known to have arrived. |
| Members missed after "runs again" | Reading; then a fixed order | A merged listing gave the disk's names, and then those of the given files that the disk *now* lacked. A file that arrived between the two was in neither. |
| A folder that was never made | Seeds, in 4 of 400 scenes | Any pending output implied its folder, even one that was no file. |
| A refusal, "it keeps changing" | Seeds, in 1 of 600 | A task was given a pending folder's files, and still saw those on disk that the folder had lost. |
| A folder seen too early | Reading | A later output that the script had synced brought its folder, and nothing said when. |
| An output missed when a later call writes its whole folder | Seeds, in 1 of 360 | That call takes the output's entry out of the table, and listings asked only the table. |
| A pending folder reported missing | Seeds, in 1 of 360 | The fix for the folder seen too early. |
| The folder seen too early, after an output that is no file | Seeds, in 1 of 360 | Open: `folder_of_later_output_seen`. The folder is dated by its first output. |
| A missing file opened | Reading; no test, as the window is two system calls | The library noted that the disk lacked a path, and then let the kernel look again. |

The last batch of seeds still found one, so more may remain.

The first guess, the first row, was right, and could not explain why the five bad runs had all printed "runs again". That led to the second.

## The options for the first

| Option | Verdict |
| --- | --- |
| Stale if any output reached the folder since the call | Sound, but a task that starts long after its inputs were shown would run twice, and be refused if they are over 1 GiB. |
| The same, if the folder's time has moved | A change within one tick of the clock does not move it. |
| The sight is the first listing | Breaks tasks that wait for another program's file. |
| An entry in the table for each name | An archive of a million files fills the table. |
| **Each listing's names, as one entry** | Chosen. Equal listings share an entry, so polling costs no room. The worker reports the names that differ from its sight, and the read is stale if the job may have moved one. |

The library now reads an undeclared folder once, whole, and uses that for the merge too.
