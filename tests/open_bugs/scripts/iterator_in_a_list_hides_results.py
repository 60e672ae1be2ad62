#: Wrong answers
#: A library gets a list, tuple or dict that holds an iterator of results, as from `reversed`. It meets futures there, so pandas
#: makes a column of objects. Sync the results first.
#: Shows: another stdout: exit status 0
# needs pandas
import pandas as pd

from tessel import task

print(pd.DataFrame([reversed([task(abs)(-1.0)])]).dtypes.tolist())
