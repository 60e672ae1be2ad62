# Plain `python` never fixed the hash seed on Debian

- **Found by** a model-run tester: `plain_python_never_fixes_hash_seed`.
- **Showed:** An unedited resume ran done tasks again, and printed another value.
- **Cause:** `sitecustomize` lies in `/etc`, so it passed for the user's code, which must not run twice.
- **Fix:** It and `usercustomize` do not count: every start of Python runs them.
- **Cost:** None.
- **Test:** `tests/script/test_hosts.py`.
