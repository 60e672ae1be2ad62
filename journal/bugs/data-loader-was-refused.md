# A task with a PyTorch `DataLoader` that has workers was refused

- **Found by** a model-run fixer, trying plain scripts with `gpus`. 0.4.0 has it too.
- **Showed:** The task "runs again: it used /dev/shm/torch_...", and then the job stopped, since that has another name in each attempt.
- **Cause:** `shm_open` makes its file past the view. `posix_fallocate` and `fchmod` took the descriptor for one of an old file on the disk, and moved it to a private
  copy. That counted as a read, and whoever opened the memory by name no longer shared it.
- **Fix:** A descriptor that really writes to a file in `/dev/shm` is left as it is.
- **Cost:** None.
- **Test:** `tests/files/test_shared_memory.py`.
