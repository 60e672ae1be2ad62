# Taking the excuses out of the simulator's checker

A model-run review found four places where the checker passed what it should have judged.

| Excuse | Now | Planted bug that it catches |
| --- | --- | --- |
| Synced values may be freed on full disks | Gone. See `bugs/done-values-gave-way.md`. | The old code |
| One edit or one destroyed value excuses every later rerun | Each rerun needs a reason of its own: an output that is wanted and gone, or an input that was remade with no checksum. | `remake_more_than_is_wanted` |
| If tasks vary, syncs after an unchecked remake are not compared | Every sync must give what the ledger has, and agree with all other attempts that count. | None of its own |
| Jobs with a failing task skip the checks for leaks | Only what a failed call read or left may stay. | `keep_all_after_a_failure` |

The stricter checks found no bug in the product on the suite's seeds.

**Wrong guesses.** Reasons were first worked out as the rerun was recorded, when its inputs have been made again. They are now worked out as it
is revived. And a version that the script has dropped is gone even if its extent stays for others.
