# Heads hung on a site's etcd that had been restored

- **Found by** a model-run tester.
- **Showed:** An etcd with `--etcd-login` was restored from a snapshot while the heads ran. Jobs then got "no answer" for good.
- **Cause:** A token holds the index at which it was made, and etcd waits for its log to reach that. The heads renewed a token only when it was refused.
- **Fix:** A token is dropped after any failure. The failed call is still repeated only if it was refused.
- **Cost:** One more login after each failure.
- **Test:** `test_a_token_from_before_a_restore_is_given_up` in `tests/cluster/test_site_etcd.py`.
