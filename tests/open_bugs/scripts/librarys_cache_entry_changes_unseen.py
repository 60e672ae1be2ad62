#: Wrong answers
#: Tasks miss what the script has left in an installed library's cache, if it is a change inside an entry, if that module
#: also keeps a record from its import there, or if the cache is large and keeps changing. After an edit, a resume keeps a
#: result that depends on which keys such a cache has. Pass such values to the task.
#: Shows: another stdout: exit status 0
"""A routine in the script changes an entry of a made-up library's cache."""

import importlib
import sys
from pathlib import Path

from tessel import task

LIBRARY = """
_cache = {}
def entry(key):
    if key not in _cache:
        _cache[key] = {"scale": 1.0}
    return _cache[key]
def scale(key):
    return entry(key)["scale"]
def tune(key, factor):
    old = scale(key)
    entry(key)["scale"] = old * factor
    return old
"""
(folder := Path("site-packages").resolve()).mkdir(exist_ok=True)
(folder / "tuning.py").write_text(LIBRARY)
sys.path.append(str(folder))
tuning = importlib.import_module("tuning")

look = task(lambda: tuning.scale("drag"))
print(tuning.scale("drag"), look())
print(tuning.tune("drag", 3.0), look())
