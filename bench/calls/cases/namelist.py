"""For each call the script writes a namelist, renames it, passes it and removes it."""

import os

import marks

import tessel
from tessel import ReadFile


@tessel.task
def model(namelist: ReadFile):
    with open(namelist) as file:
        return int(file.read().split()[3])


def submit(first, calls):
    results = []
    for number in range(first, first + calls):
        with open("namelist.new", "w") as file:
            file.write(f"&run member = {number} /\n")
        os.rename("namelist.new", "namelist")
        results.append(model("namelist"))
        os.remove("namelist")
    return lambda: tessel.sync(results)


answers = marks.run(submit)
marks.check(answers[0] + answers[1] == list(range(marks.WARM + marks.CALLS)))
