"""The script's side of the files that tasks use without declaring them.

A task's reads are noted and its writes are private. `tessel.script.retirement` later compares what
it read with what a sequential run would have had there, which these modules know.

past        what a path held when a task was called
written     what retired tasks have done to paths
looks       the script's own uses of files, which may have come too early
open_files  those that the script holds open
locks       the locks that the script held at each call
hints       which of the script's uses are worth waiting for
"""
