# A folder that a task had read was not restored

- **Found by** a model-run test of the script's files.
- **Showed:** A task averaged a folder, a file in it was rewritten, and the resume averaged the new content.
- **Cause:** The file's first use was noted as a write, which hid the earlier read of its folder.
- **Fix:** A file takes over its folder's read before it is written. One that the script adds there goes away for a resume.
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** None measured.
