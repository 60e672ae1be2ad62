# A site's etcd could confirm a guess at a variable

**Found by** a model-run review of the code.

**It showed as** the digest of `PIN=7` in a ledger, computed from the job's id alone.

**Cause.** The digests' key was that id.

**Fix.** With a site's etcd, a head derives each job's key from the cluster's, by the HMAC that credentials use. It does not
depend on the credential, so an account that is admitted again resumes. Other records are as private as the cluster's key, and
keep their digests, so that they can be restored under another key.

**Cost.** One more question to a head at each start. A job that has begun keeps its old digests until it ends. The variables that
only describe a login, such as `DISPLAY`, also have an unkeyed digest in the report of a task that reads one, which the nodes
store.

**Test.** The last in `tests/cluster/test_site_etcd.py`.
