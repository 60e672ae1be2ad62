#: Wrong answers
#: A script that ends by its own error or status leaves just the files that plain Python does. So a copy of its folder
#: with no extended attributes, as by `cp -r`, starts a new job, unless it lies beside that folder, or has its times and
#: the undo log above it. Give `--moved-from`.
#: Shows: FAULT: exit 0, state.txt is 115
# See journal/edits-between-runs.md: the same script, stopped under plain Python, leaves the same folder.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir -p here/w there && chmod +t . && cd here/w && counter s.py && printf 100 > state.txt
stopped "$T" run s.py
cp -r . "$D/there/w" && cd "$D/there/w"
TESSEL_HOME=$D/there/home resumed state.txt "$T" run s.py
