#: Wrong answers
#: A task changes a row of a structured array, an `np.void`, that a global holds. The change is lost, where other changes of a
#: global are refused. Pass the array as `ReadWrite`.
#: Shows: another stdout: exit status 0
import numpy as np

from tessel import sync, task

RECORDS = [{"row": np.zeros(1, "i4,f8")[0]} for _ in range(3000)]


@task
def look(step):
    if step == 5:
        RECORDS[7]["row"][0] = 3
    return RECORDS[7]["row"].item()


for step in range(9):
    print(sync(look(step)))
print(RECORDS[7]["row"].item())
