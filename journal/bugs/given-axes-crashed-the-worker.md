# Written axes of a pyplot figure crashed the worker

**Found by** a model-run tester (`written_axes_crash_the_worker`).

**How it showed.** The worker ended with status 70.

**Cause.** The figure's form was read while it was only half decoded.

**Fix.** A given figure's form, which was never told, is not read.

**Cost.** None is known.

**Test.** The case of that name in `tests/libraries/cases/whole.txt`.
