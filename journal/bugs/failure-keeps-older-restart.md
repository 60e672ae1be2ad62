# A failure left last month's file

**Found by** a model-run test of the script's files.

**How it showed.** A file was written before a failure and after it, and a later call wrote its folder. The version
from before the failure was not left.

**Cause.** The folder's entry replaced the file's, and with it the knowledge of how long that had been pending.

**Fix.** An entry keeps the first tickets of those that it absorbs.

**Test.** `tests/files/cases/publishing.txt`, `failure-keeps-a-file-whose-folder-a-later-call-writes`.

**Cost.** None.
