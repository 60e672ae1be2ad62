#!/usr/bin/env bash
# Prints the answer and the seconds of each script and of its control, each on four cores of its own.
set -u
python=$(realpath -s "${1:-.venv/bin/python}") here=$(realpath "$(dirname "$0")") core=0
for name in lookup records frame everyone; do
    for way in "" control; do
        (
            folder=$(mktemp -d) && cp "$here/$name.py" "$folder" && cd "$folder" || exit
            TIMEFORMAT="%R s"
            found=$({ time TESSEL_HOME=$folder/home TESSEL_SLOTS=16 taskset -c "$core-$((core + 3))" \
                "$python" -m tessel run --quiet "$name.py" $way; } 2>&1)
            echo "$name $way:" $found
            rm -rf "$folder"
        ) &
        core=$((core + 4))
    done
done
wait
