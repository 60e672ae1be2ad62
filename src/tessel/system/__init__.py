"""Small uses of the operating system: locks, syncs, clocks, processes and shared memory."""
