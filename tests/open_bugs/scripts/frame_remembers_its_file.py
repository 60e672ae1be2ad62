"""A frame has the file that it was read from as an attribute, which no task looks at."""

import pandas as pd

from tessel import task


@task
def mean_rain(frame):
    return float(frame["rain"].mean())


with open("rain.csv", "w") as file:
    file.write("rain\n1\n2\n")
with open("rain.csv") as file:
    frame = pd.read_csv(file)
    frame.source = file
print(mean_rain(frame))
