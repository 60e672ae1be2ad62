"""The library that stands between a process and its files.

For a task it lays a private view over the disk; see `view.h`. For the script and its programs it
writes the undo log; see `observer.h`.
"""
