# A caught crash deleted the run folder

**Found by** a model-run test of the script's files.

**How it showed.** A model left a named pipe and failed. The script caught that, and the whole folder was gone.

**Cause.** A tree that could not be packed was stored as empty, and published as a removal.

**Fix.** The worker drops pipes, sockets and devices, makes the rest readable, and stores that.

**Test.** `tests/files/cases/publishing.txt`, `crashed-model-leaves-a-pipe`.

**Cost.** None. The pipe itself is not published.
