"""A pandas query that names a global is not spelt out in the script."""

import pandas as pd

from tessel import task


@task
def count(frame, condition):
    return len(frame.query(condition))


limit = 2
print(count(pd.DataFrame({"rain": range(10)}), "rain > " + chr(64) + "limit"))
