#: Wrong answers
#: A copy of a stopped job's whole folder, as by `cp -r`, starts a new job on the half-updated files, unless it has the
#: extended attributes, lies beside the job's folder, or has its times and the undo log above it. Give `--moved-from`.
#: Shows: FAULT: exit 0, state.txt is 115
# See journal/edits-between-runs.md for what would fix it.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir -p here/w there && chmod +t . && cd here/w && counter s.py && printf 100 > state.txt
stopped "$T" run s.py
cp -r . "$D/there/w" && cd "$D/there/w"
TESSEL_HOME=$D/there/home resumed state.txt "$T" run s.py
