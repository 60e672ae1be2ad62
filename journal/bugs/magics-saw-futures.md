# Magics, reloaded functions and those from before the import saw futures

- **Found by** a model-run tester: `autoreloaded_function_sees_futures`, `function_from_before_import_sees_futures`, `magics_see_futures`.
- **Showed:** `each is not None` counted four members for two.
- **Cause:** IPython compiles that code without the gate.
- **Fix:** `script/start/magics.py` gates functions that exist at the import, and those in any text that is executed later. Such a text's
  other lines get the globals that they name synced. We did not sync all futures at each cell's end: their values may be far larger than
  memory.
- **Cost:** Such a line waits for all that those globals hold. A future that it reaches otherwise, as a function's result, is still unseen.
- **Test:** `tests/insight/test_notebook_magics.py`.
- **Since:** The first form synced every name and word, so a failed result raised in cells that did not use it
  (`failed_result_blocks_other_cells`). Only globals that the code reads count now.
