"""A task writes the header, the script adds a row for each member, and the fifth fails. The argument `control` syncs the table first."""

import sys
import time

import tessel


@tessel.task
def header(table: tessel.WriteFile):
    time.sleep(0.3)
    with open(table, "w") as file:
        file.write("member,score\n")


@tessel.task
def score(m):
    return 1 / (4 - m)


header("scores.csv")
if sys.argv[1:]:
    tessel.sync("scores.csv")
with open("scores.csv", "a") as table:
    for m in range(6):
        table.write(f"{m},{score(m)}\n")
