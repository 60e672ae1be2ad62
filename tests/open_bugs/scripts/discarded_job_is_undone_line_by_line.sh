#: Wrong answers
#: A job that another account discarded out of its folder's reach, as a cluster's owner may, is still undone by a notebook or a
#: `--sequential` run. Add `--keep`.
#: Shows: FAULT: state.txt is 110
. "$(dirname "$0")/job.bash"; cluster --nodes 2 --slots 1
chmod +t "$D"; mkdir w; cd w; counter job.py; printf 100 > state.txt
stopped "$T" run --job study job.py
(cd /; mkdir -p "$D/ctl/far/away"; mv "$D/job" "$D/ctl/far/away"; TESSEL_HOME=$D/owner "$T" discard study; mv "$D/ctl/far/away/job" "$D")
finishes --job study $([ "$CONTROL" ] || echo --sequential) job.py
[ "$(cat state.txt)" = 115 ]; verdict $? "state.txt is $(cat state.txt)"
