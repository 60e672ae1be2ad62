#: Proven limits
#: A copy of a stopped job's files starts a new job on them, half updated, if it has no extended attributes and the
#: undo log is in no folder above it. Copy with `cp -a` or `rsync -X`, or give `--moved-from`.
#: Shows: FAULT: exit 0, state.txt is 115
# See journal/edits-between-runs.md: a new folder whose input is 105 has the same bytes.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir -p here/w there && chmod +t . && cd here/w && counter s.py && printf 100 > state.txt
stopped "$T" run s.py
cp -r . "$D/there/w" && cd "$D/there/w"
TESSEL_HOME=$D/there/home resumed state.txt "$T" run s.py
