# The script's use of a folder did not wait for the outputs in it

**Found by** a model-run test of the clients.

**How it showed.** A `chmod` of an archive to 555 shut its pending outputs out. A file beside a pending `WriteDir` could not be
opened, since the task had yet to make their folder.

**Cause.** Both looked only at the path itself.

**Fix.** A `chmod` waits for all that is pending under its path. Creating a file waits for its folder, if only tasks make that.

**Test.** `tests/files/test_folders_of_outputs.py`.

**Cost.** Those waits.
