"""The master's part in calls inside a task. See `tessel.worker.nested`.

outers   the running tasks that have offered calls, and their answers
inners   those calls as rows of the graph
notices  naming a line whose calls ran inline
"""
