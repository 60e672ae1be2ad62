# Ending the list of wrong answers, and what that does not mean

## Problem

Speed work waits until each known wrong answer is right, refused or a proven limit. [Two passes](emptying-the-fine-print.md) had left 38 with scripts, and 5 without.

## Options

| Option | Verdict |
| --- | --- |
| A third pass like the first two | No. Each fix had a bound, and the bug lived on past it. |
| Run in order every line that dirties a page | Not built. Every import and cache does, so nearly all ensembles would be serial. |
| **Make each bound fail safe, and prove the rest** | Chosen. Where the code gave up or assumed, it now waits, tries the call or refuses. |

**The standard of proof changed.** It had been that neither waiting nor refusing could help. Nothing meets that, since running all tasks in the script always helps.
It is now a pair: the wrong script, and a plain, correct twin that no observation tells from it. A case in which line by line has no one answer counts too.
The result need not be the same in every run, though that was the aim. A model that wrote none of the fixes judged each proof, and failed any for which it could name a fix.

## Result

At `33e95f66`, the 38 old scripts were run again.

| Right | Refused | Still wrong, under a listed limit | Could not run |
| --- | --- | --- | --- |
| 23, one of them by timing | 7 | 7 | 1 |

Proven limits went from 6 to 26. **Most of them can still give a wrong answer with no error.** The judge failed about ten clauses at first, and each was then
mended. Two were serious: a library's lazily made state passed neither from the script to a task, nor from one task to the next.

These are the weak points:

- Seven limits can vary between runs: `cache_is_read_in_one_call`, `container_misses_pending_name`, `helper_dies_with_its_worker`, `pending_file_has_made_up_time`,
  `files_of_one_tick_out_of_order`, `unsorted_listing_differs` and `edit_as_machine_is_lost`. `--check` finds none that shows only on a resume.
- `model_reads_state_in_one_call` is a choice of cost. Running every call twice would find it.
- `computed_values_pickle_differently` has no pair. It was accepted as harmless: the pickles hold the same values.
- The twins of `resume_keeps_reader_of_whole_cache` and `files_of_one_tick_out_of_order` were argued, and not run.

## What went wrong

- The aim was to remove source. It grew again, by about a tenth.
- Nearly every fix met another wrong answer beside it. So an empty list says where the search stopped, and not that none is left.
- Common scripts now pay for rare ones. [Trials](trials-for-private-state.md) double a one-wave SciPy ensemble, and more correct scripts are refused.
