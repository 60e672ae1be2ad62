# Times that a disk cannot hold, copied times, and holes

| Problem | Rejected | Chosen |
| --- | --- | --- |
| The order of a task's files was in its ticket, which is lost with its outputs. A test that wiped both nodes stopped with "gave a different result". | Stamps outside the checksum: readers of two attempts could see different orders. | The ledger has the note, and the master keeps it on disk. |
| Change times, and files of one tick, were out of order. The script's text decided whether to do anything about the second. | Always waiting for the next tick allows 250 calls a second to a script that writes a file for each. Always giving each file a second on Lustre dates 100,000 outputs a day ahead. | The observer's table has the time that a file should show. The script's `os.stat_result` and its programs' `stat` are told that. |
| After a resume, a copy had the time of an earlier run's source. | Translating the time as it is published leaves tasks that read the pending copy with the old one. | The task runs again, but only if an output has that time. |
| Every long run of zeros became a hole. | Holes in the index: equal files would have other checksums on other disks. | A stamp has the holes, and the ledger's note repeats them. |

**Worse.** A task that copies the script's namelist with its time is not skipped on a resume, nor is anything after it. A sparse input is not linked. The
ledger has a note for each task that writes several files. On Lustre a program may start up to two seconds late. The costs were not measured.

**Left open**, each with a script: a pending file's time as a task sees it; change times in tasks; and what the disk itself has after the run. Dating each
version at its call would mend the first, but every output of a long job would then show the job's start.

**An unsorted listing is no proven limit.** Two disks differ line by line, but on one disk the script and its task agree, and under Tessel they do not.
The script's order could travel with the folder.
