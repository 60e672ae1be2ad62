# Printing 2 GiB, or naming many inputs, passed a message's limit

**Found by** a model-run stress test.

**It showed as** a crashed task, or a job that stopped and blamed the workers.

**Cause.** `marshal` takes no string of 2 GiB. And a node named a whole path for each input.

**Fix.** Printed text is cut into strings of 1 GiB. Each file is named once. Two million inputs still silence nodes:
fetching them in slices, and more patience during a huge frame, did not cure that, and were left out.

**Test.** `tests/runtime/test_workers_limits.py`.

**Cost.** A report with over 1 GiB of text has a form that 0.2.0 cannot read.
