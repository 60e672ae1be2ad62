# `follow` missed a log that was written anew

**Found by** a model-run tester (`follow_shows_last_legs_log.sh`).

**It showed as** the old log's lines, and none of the new one's.

**Cause.** The node kept its offset when the file was cut short.

**Fix.** It starts again if the last bytes that it read are no longer there.

**Cost.** One more small read for each look.

**Test.** `tests/insight/test_peeking.py`.
