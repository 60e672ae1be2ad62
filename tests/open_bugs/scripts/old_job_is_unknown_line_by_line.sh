#: Wrong answers
#: A `--sequential` run does not know of an unfinished job of 0.3.2 or earlier that left no journal on this machine, and so repeats its
#: updates. Resume that job first.
#: Shows: FAULT: exit 0, state.txt is 115
. "$(dirname "$0")/job.bash"
counter job.py; printf 100 > state.txt
stopped "$TESSEL_020" run job.py
TESSEL_HOME=$D/another-machine resumed state.txt "$T" run --sequential job.py
