# An account without the key read records and traffic

**Found by** a model-run test of shared clusters.

**How it showed.** It listened on a dead head's port, forwarded the bytes, and read a private file in them. It
read `records.sqlite` in an open folder, and etcd through a readable `tls/member.key`. With `--host`, the
dashboard's token crossed the network in clear.

**Cause.** Without TLS, the proof of the key says nothing of who carries it. The two files were not guarded,
and the dashboard had no TLS.

**Fix.** A one-machine cluster asks the kernel who owns each connection, before it sends its proof. `init`
turns TLS on even on loopback, since accounts can share such a cluster. The records are made private, a
readable TLS key is refused, and the dashboard serves HTTPS off loopback. TLS for embedded clusters was not
chosen: it would leave existing ones open, and slow each start and transfer.

**Test.** `tests/cluster/test_accounts.py`.

**Cost.** One question to the kernel for each connection. A remote Prometheus needs `scheme: https`. A cluster
that `init` made without TLS stays as open as it was.
