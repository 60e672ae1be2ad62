"""Files that tasks use without declaring them, handled like a processor's loads and stores.

A task's reads are noted and its writes are private. Tasks then *retire* in program order: what one
read is compared with what a sequential run would have had there, and its writes go to the disk.

retirer     the queue of settled tasks, and the thread that retires them
past        what a path held when a task was called
checks      whether a task found that
keepers     whether a library may have kept another content
gifts       what a task that did not is given, when it runs again
writes      from retired tasks to the disk
late        writes that come outside any ticket: helpers', and running tasks' signals
looks       the script's own uses of files, which may have come too early
open_files  those that the script holds open
live_databases  SQLite databases among those
locks       the locks that the script held at each call
hints       which of the script's uses are worth waiting for
"""
