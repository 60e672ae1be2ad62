"""A task changes a DataFrame in place. The script has the array under it, and its `attrs`."""

import numpy as np
import pandas as pd

from tessel import ReadWrite, barrier, task


@task
def correct(frame: ReadWrite[pd.DataFrame]):
    frame.iloc[0, 0] = 5.0
    frame.attrs["corrected"] = True


frame = pd.DataFrame(np.zeros((2, 2)))
values, notes = frame.to_numpy(), frame.attrs
correct(frame)
barrier()
print(values, notes)
