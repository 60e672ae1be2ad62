"""The script's operations on pending paths are *lifted*: each runs as a task, which it waits for.

The path then stays a chain of versions, so a resume and `--reuse` find each step as it was. What is
not lifted syncs its paths, and is done on the disk.

paths       renaming, removing, copying and writing pending paths, by `path_table`
path_plans  what such an operation declares
programs    `mv`, `cp`, `rm` and their like
drafts      a file opened for writing at a pending path
operations  the tasks
"""
