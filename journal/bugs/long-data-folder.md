# A node with a very long data folder took work that it could not run

**Found by** a model-run stress test.

**How it showed.** With a path of about 1,000 characters, every worker died as it started, and the message blamed memory.

**Cause.** The preloaded library has 1,024 bytes for the root of a task's files.

**Fix.** The node refuses such a folder as it starts, and says by how much it is too long. A larger limit would take more of the stack of
every program's threads, and the root must leave room for the user's own path in the kernel's 4,096 bytes.

**Test.** `tests/cluster/test_data_folders.py`.
