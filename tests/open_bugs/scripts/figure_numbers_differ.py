"""The script opens a figure, and a task's figure takes the next number."""

import matplotlib.pyplot as plt

from tessel import task


@task
def plot():
    number = plt.figure().number
    plt.close(number)
    return number


plt.figure()
print(plot())
