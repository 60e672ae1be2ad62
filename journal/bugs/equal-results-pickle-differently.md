# Results that share a tuple have another pickle

- **Found by:** a model-run test of values in memory
- **Showed as:** `len(pickle.dumps(results))` was larger.
- **Cause:** Line by line a constant of the task's code is one object in all results, and pickle writes it once.
- **Still open:** Joining equal tuples as they are decoded only moves the fault: `return ("T63", 96)` and `return
  ("T63", n)` store the same bytes, and only the first is shared line by line. It needs the identity of every tuple
  and string in the stored form, which changes all fingerprints.
