#: Wrong answers
#: A stopped job's folder is copied, even by `cp -a`, and just one of the two paths has a character that a shell would quote, as in
#: `run (copy)` or `größe`. A run there is a new job on half-updated files. So is a `--sequential` one after such a rename. Use plain names.
#: Shows: FAULT: exit 0, state.txt is 115
. "$(dirname "$0")/job.bash"
chmod +t "$D"; mkdir run; cd run; counter job.py; printf 100 > state.txt
stopped "$T" run job.py
name="run (copy)"; [ "$CONTROL" ] && name=run_copy
cp -a ../run "../$name"; cd "../$name"
resumed state.txt "$T" run job.py
