# Classes that say how to pickle them

**The problem.** `__getstate__` is written for restart files, and line by line no call runs it. Obeying it gave tasks blank
attributes, and blanked the script's at a sync unless a reading of the source found that no function reset them.

| Option | Verdict |
| --- | --- |
| Never ask the class | Refuses objects whose pickle exists to drop a lock, and copies an object that `__reduce__` looks up. |
| Run the call in the script if a copy differs | Needs a copy in the script, so a constructor's prints and files happen twice. No way out for results. |
| Always use the pickle, and lay the attributes over it | The same doubled effects, in the worker. |
| **Send the attributes, and use the pickle only for what cannot go so** | Chosen. See `values/unabridged.py`. |

An integer can be a handle. One in the range of addresses stays behind. Another is left as `__setstate__` makes it if two copies get
different ones, as with descriptors.

**What cannot travel** may be left blank by the pickle. A stand-in that raises at any use would refuse the usual
`if self._file is None: self._file = open(...)`. So the class gets a descriptor for that one name, and a read of the blank is refused
only if the attribute is not then set (`values/gaps.py`). That alone refused a `close()` which tests it and sets nothing, so the script's
code that seems only to close it does get a stand-in. Either way, a use that could differ is refused.

**A library's pickle** is always used, since its private attributes may be tied to the process. Public data that it leaves blank is
put back. For compiled objects the time budget is gone: each is read, and is copied only if its readings are new. Encoding a forest
of 100 trees took 111 ms with a copy of each, and 37 ms so (one run each, on a busy machine).

Refusing every loss in a result was tried. A table from `pyarrow.parquet.read_table` has another `nbytes` than its copy, so a common
script was refused. Now a loss is let pass only if the library's `==` sees none and the user's code does not name it.
The class of such a copy gets a descriptor for what was lost, which refuses a read by a computed name too.

**NaNs.** `numpy.nan` and `math.nan` travel by name in every job, where a search of the text chose before. A list that holds one is
encoded item by item.

**Cost.** A large cache that `__getstate__` dropped now travels, and futures in a dropped attribute are now inputs of the call.
