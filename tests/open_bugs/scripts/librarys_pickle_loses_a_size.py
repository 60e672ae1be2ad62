#: Correct scripts that are refused
#: Code that asks a result, or any object of its library, for something that the result's pickle has lost, such as an
#: Arrow table's `nbytes`. Have the task return that too.
#: Shows: whose pickle loses its `nbytes`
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
