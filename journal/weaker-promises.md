# Where the manual promised less than the five promises

A model-run review of 0.4.0's manual found 52 places that promise less than the README's five promises. A sentence in a manual can make a bug
look like a design. So each place was sorted by one question: could any runtime with two copies, on ordinary Linux, do better?

The sorting was done by reading the manual and the open bugs. Four places were tried with new scripts. Three showed bugs that had no entry.
The fourth, a task that rewrites a large undeclared file and keeps its size and time, gave the right answer.

## Fixed

| What the manual allowed | What is left |
| --- | --- |
| A call with no trial reads a compiled model's old state | `package_reads_models_buffer` |
| Sets come in another order | `set_loses_order_under_random_seed` |
| Tasks that change a global or draw from a seeded generator are refused; so are values that cannot be sent | They run in the script. The refusals that remain are listed. |
| Full disks erase synced values | `synced_values_fill_disks` |
| A helper dies with its worker, in silence | `helper_writes_after_its_task` |
| One account fills the stores | `account_fills_records` |

## Bugs

| What the manual allowed | Script |
| --- | --- |
| A library's private state does not travel | `library_keeps_private_state`, `library_state_gets_no_trial` |
| A container finds another version | `container_misses_pending_name` |
| Unsorted listings differ | `unsorted_listing_differs` |
| Programs see a made-up time | `pending_file_has_made_up_time` |
| Inline system calls are not seen | `librarys_own_system_call` |
| Standard error passes a redirection | `redirected_errors_miss_tasks`, which is new |
| A script stops once, or needs a barrier | `dated_database_stops_job`, `variable_set_unforeseen` |
| A notebook keeps later updates | Mended since; see [cancelling a cell](cancelling-a-cell.md) |
| An open file keeps later contents | `open_library_file_keeps_later_rows` |
| Other programs see a dangling link | `backup_during_run_holds_links` |
| A resume does not undo early lines, or caches | `lines_before_import_are_repeated`, which is new; `result_in_named_cache_is_updated_twice` |
| The same command asks | The refusals that begin "A resume" |
| An edit in the last second is undone | `edit_as_machine_is_lost` |
| A result that depends on a library's cache is kept | `resume_keeps_reader_of_whole_cache`, since fixed |
| Done calls run again for a file's time | `resume_redoes_reader_of_a_time` |
| Runs that differ by a variable are one job | `other_variable_loses_done_tasks`, which is new |
| All that a resume needs must fit twice | `synced_values_fill_disks`, `failed_inputs_never_freed` |

Three have no script yet, and are listed so: unlike GPUs, a full disk's error through a mapping, and a stale read whose old content is gone.

## True limits

| Limit | Why |
| --- | --- |
| Other processors, packages or threads give other bits; a resume needs its kind | They do line by line too. |
| Both copies, one head's disk, or two heads' disks are lost; one machine has both copies | Two copies are the promise. |
| With two heads of three down, jobs wait | One head cannot know that it has the latest records. |
| A server or an untracked path sees an effect twice | Nothing can take it back. |
| System folders and untracked paths are not ordered; a task sees its node's name and `TMPDIR` | They are each machine's own. |
| A stranger changes a large file and keeps its size and time | Only reading all of it at each call would show that. |
| `kill -9` in the last instant | The process ends after its last write. |
| An unnamed prompt does not resume | It has no script to be the same. |
| Outputs that only done tasks read are not stored | Dead versions must be freed. |
| A lost input is made again after 60 s; a task that is killed 32 times stops the job; a blocked task is waited for | Waiting or stopping, resumably, gives no wrong answer. |
| Nothing restarts a killed script, or a named cluster's members | That is for the user, or the site's supervisor. |
| An account's tasks exhaust a node's memory or disk | That is for the site's limits and quotas. |

## Only speed or scale

The graph's bytes for each task, serial accumulators, a much-read version, the sizes and sites that were never tried, loops that wait, and
calls that run in the script. The manual states each.
