#: Proven limits
#: Files that are picked out of a stopped job's folder, as by `cp *`, start a new job though they are half updated,
#: unless they lie beside that folder, or have their times and the undo log above them. Give `--moved-from`.
#: Shows: FAULT: exit 0, state.txt is 115
# See journal/edits-between-runs.md: a new folder whose input is 105 has the same bytes.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir -p here/w there && chmod +t . && cd here/w && counter s.py && printf 100 > state.txt
stopped "$T" run s.py
mkdir "$D/there/w" && cp * "$D/there/w" && cd "$D/there/w"
TESSEL_HOME=$D/there/home resumed state.txt "$T" run s.py
