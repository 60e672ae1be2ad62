#: Hangs, crashes, stopped jobs and slowness
#: The undo log of a job whose folder was deleted stays, in `.tessel-undo-*` above it, until you remove it.
#: Shows: FAULT: 1 logs stay
. "$(dirname "$0")/job.bash"
chmod +t "$D"; mkdir w; cd w; counter job.py; printf 100 > state.txt
stopped "$T" run --job study job.py
cd ..; rm -r w; "$T" discard study || broken "it was not discarded"
left=$(find "$D" -name run-0 | wc -l); verdict "$left" "$left logs stay"
