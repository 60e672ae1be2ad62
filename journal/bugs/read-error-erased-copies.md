# A passing read error erased both copies

**Found by** a model-run test of the core.

**It showed as** a job that needed `--fresh`, after its nodes' shared disk had failed reads for 4 s.

**Cause.** An error counted as damage. The node then trimmed the extent, or erased it in order to fetch it again.

**Fix.** A node remembers which extents gave errors, and keeps them. A large one is set aside during a fetch, and put
back if that fails. The master asks again every 2 s, and waits 60 s before it makes the value again.

**Test.** `tests/runtime/test_scrubbing.py`.

**Cost.** A value whose every copy has a bad sector is made again 60 s later. `Held` has a new field.
