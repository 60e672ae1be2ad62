# A task that renames and prunes a folder runs three times

**Found by** a model-run tester of fixes (`renamed_folder_repeats_task`).

**How it showed.** The second attempt found a folder at the new name already. The third was right. 0.4.0 gave a wrong tree
or stopped.

**Cause.** The listing of the inner folder counted as a read of the disk, under its new name.

**Fix.** What a task removes below a folder whose name it needed free is its own affair.

**Test.** `tests/sites/cases/renamed_and_pruned_folder.sh`.
