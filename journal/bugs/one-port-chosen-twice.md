# Two clusters chose one port

**Found by** a model-run review of the tests.

**How it showed.** Read, and not seen. Two clusters that were planned on one machine within seconds of each other could
get the same port for etcd, and one would then never be ready. The suite chooses hundreds of ports in a run, out of 17,768.

**Cause.** `lasting_ports` tried a port and closed it. Nothing held it until the head started, in another process.

**Fix.** The trial leaves a closed connection on the port, which the kernel keeps for a minute. That keeps other trials
out, in any process, and lets servers in, since they set `SO_REUSEADDR`.

**Test.** `tests/cluster/test_ports.py`.

**Cost.** None. A port whose head has been down for over a minute can still be chosen by another cluster.

**Rejected.** Holding the socket open: the ports are chosen by one command, or over ssh, and used after it has ended.
