# Wrong answers about files that stay open

Each was traced to the place where a fix would go. None of these fixes was built or timed.

| Open bug | The fix | Why not |
| --- | --- | --- |
| `dated_part_returns_after_edit` | Save each leftover that has a new neighbour. | An edit from members 0 to 3 to members 4 to 7 makes the same calls, and is promised its files back. |
| `listing_after_a_new_member_asks` (a refusal) | Run again on the stopped run's files, and ask only if the second go makes other names. | A part that is named by the day or the process gets the same name again, and would be counted twice with status 0. |
| `failure_reruns_overtaken_task` | Keep each replaced version until all calls before its replacer have ended. | One slow call would then hold every member's whole history in the stores. |
| `open_library_file_keeps_later_rows` | Calls wait while such a file is open. | Any ensemble with an open netCDF file, or a log under `finally`, would be serial. |
| `pending_file_has_made_up_time` | A reader that takes a status waits for all earlier calls. | Fortran takes each file's, so models would be serial. |
| `program_reads_folders_time` | Run the task again. | Each shell takes its folder's status, so saving the script would rerun an ensemble. |
| `edit_of_mapped_file_undone` | Ask. | Every resume of a script with an `np.memmap` would, after a plain kill. |
| `early_address_in_disguise` | Ask. | So would every resume of a script that imports NumPy first, if anyone else wrote a file nearby. |
