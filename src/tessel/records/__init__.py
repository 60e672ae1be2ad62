"""What the heads must never forget: jobs, epochs and ledgers, in SQLite or etcd."""
