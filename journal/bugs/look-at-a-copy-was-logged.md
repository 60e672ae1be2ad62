# Tessel's look at a copy was logged

**Found by** a model-run tester (`look_at_copy_logs`).

**How it showed.** Passing a `CCDData` printed four more lines.

**Cause.** The comparison of an object with its copy calls setters, and astropy logs those to standard output.

**Fix.** That thread's records are dropped meanwhile.

**Cost.** None is known.

**Test.** `astropy-image-with-uncertainty`, in `tests/libraries/everyday.txt`.
