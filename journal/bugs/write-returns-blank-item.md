# An item of a `Write` array stays blank

- **Found by** a model-run tester.
- **Showed** as NaN for an item that the task took before it filled the array.
- **Cause.** The proof in `overwrites.py` lets a variable be returned, or looked at last, as if it were a view. An item is a copy.
- **Open.** See `write_returns_blank_item` in `tests/open_bugs/scripts`.
