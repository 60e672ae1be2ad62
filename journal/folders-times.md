# A done task that read a folder's time

Records held the times of files only, so a task that called `getmtime` on a folder was skipped after a `touch`.

| Option | Verdict |
| --- | --- |
| Put folders into the digest of files' times | The job's own outputs, and the undo, change a folder's time. The first leg of each model would run again, and so all others. |
| **The task names the folders that it asked about, and the script judges them on a resume** | Chosen. One rule covers declared and undeclared folders, and the undo log says which changes were the job's. |

A task runs again if Python read the time, or if compiled code took the status of a `ReadDir`.

## What no rule can tell

Compiled code gets all of a status at once. Take a task that runs `date -r in`, and one that runs `test -d in` before its model. Under `strace`
each makes one `newfstatat` of `in`, and nothing else there. Every shell does the same to its working directory, and `mkdir -p` and `cp` to
their targets. Saving the script or adding a plot changes those folders' times. To run the first task again is to run the second again, which is a
whole ensemble after any edit. So both are skipped, and the resume names the folder: `program_reads_folders_time`.
