# A resume's trials replaced done results

**Found by** a model-run tester, with `trial_replaces_done_results`.

**It showed as** other values for four synced members, after a resume had retried an earlier one. A job of 0.4.0 also changed ten of twelve under `--old-results take`.

**Cause.** `Judge._review` tries a skipped call that meets other residue than it ran with, even if the line only overwrites that. The trial takes the place of the done run.

**Open.**
