# A withdrawn run took a large output away

- **Found by** a model-run tester: `withdrawn_run_takes_large_output_away`.
- **Showed:** After a refusal, a program's restart file was missing, though its marker was back.
- **Cause:** The replay had moved it out of the slot that the reverse of the undo needs.
- **Fix:** That is noted, and the file goes back to its slot first. One that the script has since changed is named.
- **Cost:** None.
- **Test:** `tests/resume/test_doubtful_files.py`.
