"""Calls inside a task.

entrances  the hook at the start of each task that another may call
watcher    timing the calls that run inline, and naming their lines
"""
