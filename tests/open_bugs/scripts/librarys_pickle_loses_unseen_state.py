#: Wrong answers
#: A library's pickle loses something private that no property or getter of a compiled class shows, or resets it to a
#: value that is not blank. In a result, so does one that `==` ignores and your code does not name. Make such an
#: object where it is used.
#: Shows: another stdout: exit status 0
"""A table that was read from a file has larger buffers than its copy."""

import pyarrow as pa
import pyarrow.parquet as pq

from tessel import task


@task
def load():
    pq.write_table(pa.table({"year": [1, 2, 3]}), file := pa.BufferOutputStream())
    return pq.read_table(file.getvalue())


table = load()
print([getattr(table, name) for name in ("num_rows", "nbytes")])
