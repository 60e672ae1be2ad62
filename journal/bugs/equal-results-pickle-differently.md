# Results that share a tuple have another pickle

- **Found by:** a model-run test of values in memory
- **Showed as:** `len(pickle.dumps(results))` was larger.
- **Cause:** Line by line a constant of the task's code is one object in all results, and pickle writes it once.
- **What failed:** Joining equal tuples as they are decoded only moves the fault: `return ("T63", 96)` and `return
  ("T63", n)` store the same bytes, and only the first is shared line by line.
- **Fix:** If the script pickles, a worker marks each tuple in a result that *is* a constant or a global, and only those are joined.
  Arguments' tuples and computed strings are still copies: the encoder's compiled part never stops at a string.
- **Since:** A worker also marks each string or tuple of a result that *is* one of its call's arguments, or a string that is a
  global, and the script puts its own there. Sharing through a second task or a written argument is still lost, so the reading of
  the source for literals stays. Marking interned strings in every call would cover more, but whether a string is interned depends
  on what its process has done, and fingerprints must not. That was not built.
