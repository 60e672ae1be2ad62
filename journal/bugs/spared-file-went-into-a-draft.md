# A person's file went back into a draft, and was deleted

- **Found by** a model-run tester: seed 175 of a generator of losses.
- **Showed:** A file in a task's output folder was said to stay, and was gone after `--undo`.
- **Cause:** Going back reversed the folder's renaming from its draft, and drafts are dropped.
- **Fix:** A folder keeps its name if a stranger's file is in it. A draft that holds one is saved.
- **Cost:** The rest of that folder stays too, and is named.
- **Test:** `tests/undo/test_nothing_is_lost.py`.
