#: Wrong answers
#: A library's pickle loses something private that no property or getter of a compiled class shows, or resets it to a
#: value that is not blank. In a result, so does one that `==` ignores, if your code does not name it and asks
#: only a library or a part of the result for it. Make such an object where it is used.
#: Shows: another stdout: exit status 0
"""A table that was read from a file has larger buffers than its copy."""

import pyarrow as pa
import pyarrow.parquet as pq

from tessel import sync, task


@task
def load():
    pq.write_table(pa.table({"year": [1, 2, 3]}), file := pa.BufferOutputStream())
    return pq.read_table(file.getvalue())


column = sync(load()).column("year")
print([getattr(column, name) for name in ("null_count", "nbytes")])
