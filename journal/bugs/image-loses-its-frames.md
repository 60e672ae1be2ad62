# An image lost its frames

**Found by** a model-run tester of everyday scripts.

**How it showed.** A task counted 1 frame in a TIFF file of 3. The status was 0.

**Cause.** Its pickle has the current frame alone. `_readers_of` in `ambient/installed/wholeness.py` keeps only the
properties that a copy can answer, so one that raises there is never compared.

**Open.** `tests/open_bugs/scripts/image_loses_its_frames.py` shows it.
