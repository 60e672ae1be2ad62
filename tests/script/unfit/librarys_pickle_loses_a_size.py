import pyarrow as pa
import pyarrow.parquet as pq

from tessel import sync, task


@task
def load():
    pq.write_table(pa.table({"year": [1, 2, 3]}), file := pa.BufferOutputStream())
    return pq.read_table(file.getvalue())


column = sync(load()).column("year")
print([getattr(column, name) for name in ("null_count", "nbytes")])
