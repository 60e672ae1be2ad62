"""`tessel run --slurm`: an embedded cluster whose nodes run in allocations that come and go.

A node is a name and a data folder on the shared file system. While an allocation has the name, the
node runs there. At other times it runs beside the script with no cores, so its data stays in reach.
"""
