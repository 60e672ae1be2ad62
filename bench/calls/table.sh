#!/usr/bin/env bash
# Prints what a task costs in each case. The cases run side by side, each on four cores of its own.
set -u
python=${1:-.venv/bin/python} core=0
for each in tiny:100000 loop:20000 study:20000 libraries:20000 stack:12000 kept:8000 namelist:2000 usual:20000; do
    taskset -c "$core-$((core + 3))" "$python" -m bench.calls.cost "${each%:*}" --calls "${each#*:}" |
        sed -n "s/^CPU us a task:/${each%:*}/p" &
    core=$((core + 4))
done
wait
