# A kernel's restart committed lines that had run ahead

- **Found by** a model-run tester.
- **Showed:** Inputs were gone and done-markers stood, though their tasks had not ended. 0.4.0 was right.
- **Cause:** A requested shutdown made the run final, whatever was pending.
- **Fix:** It does not while the script's changes are ahead of tasks' files. A cell's end clears that state.
- **Cost:** The next kernel undoes that whole session, as after a kill.
- **Test:** `tests/insight/test_notebook_files.py`.
