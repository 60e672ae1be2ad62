#: Correct scripts that are refused
#: `is` or `id` on equal numbers, strings, tuples, dates or paths, if such a value has been copied between processes.
#: Use `==`, or an `Enum` or `object()` as a sentinel. Also a NaN object that tasks take from a cache that may have dropped
#: or cleared entries, from a recursion, from a cached set, or from the caches or properties of equal or changed objects.
#: Keep `np.nan` there. Also `is` in a task's `eval` or `exec`, or in a prompt's statement that starts a debugger.
#: Also `id` of one such value that may be a copy: a frozenset, bytes over 1 KiB, an instance of a subclass such as
#: `pd.Timestamp`, a time with a named zone, or a tuple with a finalizer in it that was given to a task. Also, in some runs,
#: `id` of a result's or a task's tuple whose lists or dicts have the addresses of an earlier one's. Use the value as the key.
#: Shows: tests the identity of equal values
"""A number serves as a sentinel."""

from tessel import task

MISSING = -999.0


@task
def is_gap(value):
    return value is MISSING


print(is_gap(MISSING))
