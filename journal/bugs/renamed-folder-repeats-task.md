# A task that renames and prunes a folder runs three times

**Found by** a model-run tester of fixes (`renamed_folder_repeats_task`).

**How it showed.** The second attempt found a folder at the new name already. The third was right. 0.4.0 gave a wrong tree
or stopped.

**Cause,** a guess. The first attempt is taken to have found the removed folder on its node's disk. Telling the second that
it is missing makes its parent.

It is open.
