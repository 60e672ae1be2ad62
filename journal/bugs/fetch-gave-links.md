# `fetch` gave a link that led nowhere, or a raw error

**Found by** a model-run review of the code.

**It showed as** a copy that was a dangling link, and `Errno 39` for a second fetch of a folder.

**Cause.** A relative link was moved as it was. The last rename had no handler.

**Fix.** `fetch` follows a link, through pending files too. It names a target that it cannot replace, and removes nothing.

**Cost.** None.

**Test.** The last in `tests/insight/test_peeking.py`.
