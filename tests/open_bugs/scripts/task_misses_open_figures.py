#: Wrong answers
#: In a task, `plt.get_fignums()` leaves out the script's open figures.
#: Shows: another stdout: exit status 0
"""The script opens a figure, and a task lists the open figures."""

import matplotlib.pyplot as plt

from tessel import task


@task
def plot():
    number = plt.figure().number
    numbers = plt.get_fignums()
    plt.close(number)
    return numbers


plt.figure()
print(plot())
