"""Calls with two scalars."""

import marks

import tessel


@tessel.task
def scale(number, factor):
    return number * factor


def submit(first, calls):
    results = [scale(number, 0.5) for number in range(first, first + calls)]
    return lambda: tessel.sync(results)


answers = marks.run(submit)
marks.check(answers[0] + answers[1] == [number * 0.5 for number in range(marks.WARM + marks.CALLS)])
