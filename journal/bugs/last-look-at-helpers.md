# A helper's write just before the script ends

A worker looks every 50 ms for files that a task's leftover thread or program has written. A script
that ended within that time lost the file, and exited with status 0. Removing the final sleep from
`tests/open_bugs/scripts/helper_writes_after_its_task.py` showed it.

| Option | Verdict |
| --- | --- |
| Sleep for one poll at the end | Not built. It fails under load. |
| Have workers report as they are killed | Not built. The heads have finished the job by then. |
| Ask every node at the end | Not built. One paused node would delay every job's end. |
| Ask only workers that have said that they have a helper | Chosen. Other scripts send nothing more. |

After its exit handlers, a script that has succeeded sends a `LastLook`. Each idle worker with a helper
looks once more and sends that back, behind what it found. The script then makes or refuses those
writes as it does earlier ones. A worker that does not answer in 30 s counts as lost. The round trip was not timed.

An idle worker that is ended in the middle of a run gets no last look.
