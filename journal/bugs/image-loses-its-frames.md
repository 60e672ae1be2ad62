# An image lost its frames

**Found by** a model-run tester (`image_loses_its_frames`).

**How it showed.** A TIFF of three frames had one in a task.

**Cause.** Its pickle has the current frame. The copy's `n_frames` raises, and readers that fail on a copy were dropped.

**Fix.** Such a property counts as lost if the original's gives a number over 1. Counting every value would have made single
images serial.

**Cost.** Those calls run in the script.

**Test.** `image-keeps-its-frames`, in `tests/libraries/cases/whole.txt`.
