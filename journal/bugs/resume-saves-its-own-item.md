# A resume said that it had saved a file of its own store

- **Found by** a model-run tester.
- **Showed:** A needless notice, after an undeclared append and a later removal.
- **Cause:** The removed file is a before-image when the undo cuts its rows, and those were saved under the image's name.
- **Fix:** The job's own rows are not saved if both runs have removed the file. Others are saved under the file's name.
- **Cost:** None.
- **Test:** `tests/resume/cases/resume_saves_its_own_item.sh`.
