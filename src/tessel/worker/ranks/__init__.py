"""A task's MPI ranks on its other nodes.

The task runs in a *leader*, a worker whose private tree is on a shared file system. Each other node
has an *assistant*, which lays the same tree over its own disk. `mpirun` starts its daemons through
the `agent`, in place of ssh. That asks the leader's *hub*, which asks the machine's assistant.

If the hub loses an assistant, it kills the leader, so that the attempt counts as lost.
"""
