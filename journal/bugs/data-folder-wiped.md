# A member deleted the user's `work` or `etcd` folder

- **Found by** a model-run test of the operator's tools.
- **Showed** as a user's files gone after `tessel node --data-dir ~/scratch`, with no message.
- **Cause.** A node removed `work/`, and a head `etcd/`, whoever had made them.
- **Fix.** Each looks first. It refuses unless the data folder has been a member's, and every name in there is one that a
  release makes. Other things in the data folder are never touched, so they are allowed.
- **Test.** `tests/cluster/test_data_folders.py`.
- **Cost.** None. A mark file would have been simpler, but folders of 0.1.0 and 0.2.0 have none.
