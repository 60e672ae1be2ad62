# A context manager from another file missed an error

**Found by** a model-run review of earlier fixes.

**How it showed.** The run ended with an error that the `with` catches line by line.

**Cause.** Only the calling file's managers were known.

**Fix.** Those at the top of all the user's files are, unless they raise the error again. Counting those and methods
too made ordinary loops serial.

**Test.** `context-manager-of-another-file-catches` in `tests/script/cases/side_effects.txt`.

**Cost.** A call straight under such a manager waits.
