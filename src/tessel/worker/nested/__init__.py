"""Calls inside a task.

The *outer* task runs line by line, and gets plain values. At an *inner* call that may be long, it
forks a *scout*, which goes on without results and offers the calls that it meets. Those run as
tasks on idle slots. When the outer task reaches a call, it takes the result of an equal one, if
that is proved to have done nothing else. In any other case the call runs inline. So a wrong guess,
a limit or a fault costs only time.

entrances  the hook at the start of each task that another may call
watcher    timing the calls that run inline, and naming their lines
outer      deciding where each call runs, and taking its result
proofs     whether a call would find the same process elsewhere
packing    a call as bytes, and what comes back
originals  which object each string or tuple in a result is
inner      running such a call, and proving that it did nothing else
scout      the fork that looks ahead
line       the outer task's line to the master
"""
