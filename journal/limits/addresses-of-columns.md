# The addresses of a column and of its copy

`tests/open_bugs/scripts/columns_compared_by_address.py` is the wrong script, and with any argument it is the twin. Both take the addresses
of a column and of a result that shares it, and read there through `ctypes`, as a wrapper of a compiled routine does.

| | Line by line | Tessel | `--check` |
| --- | --- | --- | --- |
| Wrong: counts the distinct addresses | 1 | 2, in each of three runs | Names the printing line |
| Twin: counts the distinct values | 1 | 1 | No fault |

They ask NumPy and pandas the same things. After that an address is an integer like any other. A rule would have to refuse the taking of
both addresses, and so the twin. To give both one address, each sync and worker would have to lay all shared columns out as one process
does. [Such joins](../copies-in-a-task.md) run a call twice and in order, which would hit every task that gets a frame and a result of it.
