#!/bin/bash
# Usage: side_by_side.sh CORES "OPTIONS" NAME...
# Time several loops at once, each pinned to so many cores of its own. Their tasks only sleep.
cores=$1 options=$2 first=0
shift 2
for name in "$@"; do
    taskset -c "$first-$((first + cores - 1))" .venv/bin/python -m bench.loops $options "$name" &
    first=$((first + cores))
done 2>&1 | grep -v '^median'
