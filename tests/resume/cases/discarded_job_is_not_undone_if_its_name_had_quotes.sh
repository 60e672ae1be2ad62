# A job is discarded after its folder, whose name needs quotes, was renamed. The next run there does not undo it.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
chmod +t "$D"; mkdir "my run"; cd "my run"; counter job.py; printf 100 > state.txt
stopped "$T" run job.py
cd ..; mv "my run" "old run"
"$T" discard --all || verdict 1 "the discard failed"
cd "old run"; finishes job.py
[ "$(cat state.txt)" = 115 ]; verdict $? "state.txt is $(cat state.txt)"
