#: Wrong answers
#: A library gets an iterator over iterators of pending results. It meets a `map` in place of each, so `is` and look-ups by them
#: fail. Sync the results first.
#: Shows: another stdout: exit status 0
"""It passes with `sync(results)` first."""

from collections import Counter

from tessel import task

results = [task(abs)(-n) for n in range(2)]
streams = [iter(results), reversed(results)]
print(Counter(iter(streams))[streams[0]])
