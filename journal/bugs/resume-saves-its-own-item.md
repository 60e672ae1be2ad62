# A resume says that it has saved a file of its own store

- **Found by** a model-run tester (`resume_saves_its_own_item`). 0.4.0 does not say so.
- **Showed** as a needless notice, after an undeclared append and a later removal. The result is right.
- **Cause.** The removed file is a before-image when the undo cuts its rows. `_Settling._settle_bytes` saves those under the
  image's name, though the resume has removed the file too.
- **Open.** The script of that name in `tests/open_bugs/scripts` shows it.
