# A job is discarded after its folder was renamed, and another has taken the path. The next run in the first does not undo it.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
chmod +t "$D"; mkdir run; cd run; counter job.py; printf 100 > state.txt
stopped "$T" run job.py
cd ..; mv run run.old; mkdir run
"$T" discard --all || broken "it was not discarded"
cd run.old; finishes job.py
[ "$(cat state.txt)" = 115 ]; verdict $? "state.txt is $(cat state.txt)"
