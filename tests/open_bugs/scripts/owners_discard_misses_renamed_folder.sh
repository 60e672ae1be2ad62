#: Wrong answers
#: Another account discards a stopped job out of its folder's reach, as a cluster's owner may, and the folder is then renamed.
#: An ordinary run there still undoes the job's files. Add `--keep`.
#: Shows: FAULT: state.txt is 110
. "$(dirname "$0")/job.bash"; cluster --nodes 2 --slots 1
chmod +t "$D"; mkdir w; cd w; counter job.py; printf 100 > state.txt
stopped "$T" run job.py
(cd /; mkdir -p "$D/ctl/far/away"; mv "$D/job" "$D/ctl/far/away"; TESSEL_HOME=$D/owner "$T" discard job.py) || broken "it was not discarded"
mv "$D/ctl/far/away/job" "$D"; [ "$CONTROL" ] || { mv ../w ../renamed; cd ../renamed; }
finishes job.py
[ "$(cat state.txt)" = 115 ]; verdict $? "state.txt is $(cat state.txt)"
