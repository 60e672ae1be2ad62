"""A whole one-task script. The harness times the process."""

import tessel


@tessel.task
def square(number):
    return number * number


print(tessel.sync(square(7)))
