# Stories in the promise check

## The problem

Release 0.2.0 passed checks of 500 faults, and then a separate check found updates applied twice, and a
new user lost finished output. Comparing the promises with what the check judged showed why.

| Promise | Why the check could not see it broken |
| --- | --- |
| No update applies twice. | The driver held a job's lock from its last line to its exit, so no fault ever met an end. |
| What an earlier run left is never lost; no results from another folder or environment. | Every run of a job was the same script, with the same inputs, and named with `--job`. |
| A job stops if the heads' records go back. | Heads lost disks only where there were three. One named test used a job that frees data all the time, which is how nodes learnt the ledger's length. |
| A node may return with a corrupt disk. | Damage was 20 runs of 64 random bytes. That never leaves a mark that still parses. |
| A node cut from its peers gets less work. | The cut lasted 12 s at most, a stuck unit 16 s, and nothing judged pace. |
| A resume skips done tasks. | No object of a user's class was written, and each run collected garbage at the same moments. |
| `--store-size`, open files, standard error. | Never set, never low, never written to. |
| Embedded jobs. | Only `laptop.py` ran them, and it allowed any run that had printed its last line to have finished. |

## Choices

**Stories, beside the drawn jobs.** The rules for drawn jobs assume one script and one oracle for all runs.
Editing that script would have needed an exception in nearly every rule. A story has an oracle for each
run, made from the script and environment as they then stand. Stories are drawn as faults, so they meet
the load and the other faults.

**An edited script's oracle** starts from what the first run left, with the originals put back over it.
What it changes must match, and what it leaves alone must be as the first run left it. The two stages
update different files, so that only one result is right. First runs stop at a barrier, since
elsewhere "what it left" depends on timing. A second kill comes at a random moment.

**What excuses a second job after `kill -9`.** Some window must remain between erasing a job and exiting.

| Option | Verdict |
| --- | --- |
| Any run that printed its last line may have finished. | This is how `laptop.py` missed the fault. |
| `tessel jobs` no longer lists it. | Not enough: on a cluster, 0.2.0 erases the job and then waits 2 s for a slow node. This passes 4 of the 5 bad kills below. |
| The script exits within a set time of the erasure. | Not tried: it would judge the machine's load. |
| Not listed, complete, and not asleep for its last 0.3 s. | A starved script is runnable, not asleep, so load does not count against it. But it excused every kill of a busy script, and with it a real window of 50 ms. |
| That, and Python has ended: a C exit handler of the script's has run. | Chosen. |

**Heads are lost in two ways.** A story's own cluster allows an exact account of files after a refusal.
`lose_records_under_load` does it to drawn jobs, but found the double update in only 1 job of 10, because
0.2.0 had seldom published their journal by then.

## What it flags in 0.2.0

| Faults | Tried | Flagged | Rule |
| --- | --- | --- | --- |
| Ctrl-C at the end | 6 | 4 | `applied_once` |
| `kill -9` at the end | 10 | 5; 4 more were excused | `applied_once` |
| `wipe_lone_head` | 3 | 3 | `sequential_rerun` |
| `old_lone_head_disk` | 8 | 4 | `same_values` |
| `turn_stage_off` | 2 | 2 | `nothing_lost`, `clear_refusal` |
| `change_argument` | 8 | 4, all with fewer members | `nothing_lost` |
| `change_variable` | 2 | 2 | `sequential_rerun` |
| `use_two_folders` | 4 | 4 | `clear_refusal` |
| `collect_at_other_times` | 1 | 1 | `clear_refusal` |
| `flip_bit_in_marks` | 6 | 2 jobs stopped for good | `progress` |
| `limit_open_files` | 1 | both nodes died | `nodes_survive` |
| `limit_store_size` | 1 | 168 MB, for 40 | `store_within_limit` |
| `flood_standard_error` | 1 | 67 of 100 MB arrived | `whole_standard_error` |
| `cut_node_from_peers_for_long` | 1 | 2.4 rounds a second, then none for 45 s | `keeps_pace` |
| `--undeclared` | 2 jobs | 1 | `sequential_values`, `fresh_inputs` |

`insert_call` and `log_in_again` pass there, and guard against the fixes going too far.

## Wrong guesses

- The campaign script was expected to show a head that goes back in time. In two tries it did not: its
  updates free old versions, so the nodes notice. It takes a script that frees nothing.
- Counting lines of standard error would blame Tessel for two nodes' chunks meeting within a line, which
  nothing promises against. The rule counts bytes.
