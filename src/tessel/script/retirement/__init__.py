"""Retirement: tasks run in any order, and take effect in program order.

A task's report says what it assumed: the files that it read, the state of its process, the keys of
its tables and the copies among its arguments. At its turn, those are compared with the truth. If
they hold, its writes go to the disk and the script may see its results. If not, it runs again. A
scout's attempt and a resumed task's record pass the same validation as any other task.

retirer     the queue of settled tasks, and the thread that retires them
validation  whether a task's assumptions hold
routines    reports that repeat, and retire in runs
checks      whether it found at its undeclared paths what it would have line by line
keepers     whether a library may have kept another content
order       whether the times that it read were in program order
guards      updates under a lock that excluded nobody
old_folders uses of the folder that a job has moved from
gifts       what a task with a stale read is given, when it runs again
writes      from retired tasks to the disk, and `live_databases` among those
late        writes that come outside any ticket: helpers', and running tasks' signals
"""
