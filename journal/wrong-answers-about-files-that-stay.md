# Wrong answers about files that stay open

Each was traced to the place where a fix would go. None of the first table's was built or timed.

| Open bug | The fix | Why not |
| --- | --- | --- |
| `dated_part_returns_after_edit` | Save each leftover that has a new neighbour. | An edit from members 0 to 3 to members 4 to 7 makes the same calls, and is promised its files back. |
| `listing_after_a_new_member_asks` (a refusal) | Run again on the stopped run's files, and ask only if the second go makes other names. | A part that is named by the day or the process gets the same name again, and would be counted twice with status 0. |
| `failure_reruns_unsynced_task` | Keep each replaced version until all calls before its replacer have ended. | One slow call would then hold every member's whole history in the stores. A [narrower fix](bugs/failure-reruns-overtaken-task.md) came later. |
| `open_library_file_keeps_later_rows` | Calls wait while such a file is open. | Any ensemble with an open netCDF file, or a log under `finally`, would be serial. |
| `edit_of_mapped_file_undone` | Ask. | Every resume of a script with an `np.memmap` would, after a plain kill. |
| `early_address_in_disguise` | Ask. | So would every resume of a script that imports NumPy first, if anyone else wrote a file nearby. |

## Fail-safes that were built, and taken out

Three were run once on a correct ensemble: four members of four legs, each a shell line in a `ReadWriteDir`, on four slots. They were
judged by that, and not run on their entries.

| Open bug | The fail-safe | What it did |
| --- | --- | --- |
| `pending_file_has_made_up_time`, `done_output_is_dated_again` | Any status that a program takes by path must have the script's time. | `test -f restart` made 25 attempts of 16, and 3.1 s of 2.2. Each rerun also takes back the legs after it. A [narrower rule](bugs/make-missed-a-pending-file.md) was kept. |
| `unsorted_listing_differs` | A call that lists a pending folder is unfit. | `sorted(glob(...))` stopped the run, for the legs to run in the script, one at a time. |
| `container_misses_pending_name` | So is one whose container is handed a path that differs from the disk. | The same, for a container that used only its argument. |
| `program_reads_folders_time` | Run the done task again. | After a new plot in the job's folder, and a note among its inputs, a resume ran all four calls of another script again, over `.`. A shell takes its folder's status. |

## A folder's time that a task sets

For `folder_is_dated_out_of_turn`, `utimensat` was sent to the private folder, and the time was set when the task retired. That took 20 lines, and
made the entry's script right. Four other scripts stayed as wrong as before: an earlier call's pending output arrives in the folder, the script then
adds a file, the script then sets the time, or a later task reads it. Each needs a folder's time to be a version, so the change was taken out.
