#: Wrong answers
#: A stopped job's script lies outside its folder, as `../job.py` does, and both are copied, even by `cp -a`. A run in the copy is a new
#: job on half-updated files. So is a `--sequential` one after a rename. Give `--moved-from`.
#: Shows: FAULT: exit 0, state.txt is 115
. "$(dirname "$0")/job.bash"
script=../job.py; [ "$CONTROL" ] && script=job.py
chmod +t "$D"; mkdir -p project/run; cd project/run; counter $script; printf 100 > state.txt
stopped "$T" run $script
cp -a "$D/job/project" "$D/job/copy"; cd "$D/job/copy/run"
resumed state.txt "$T" run $script
