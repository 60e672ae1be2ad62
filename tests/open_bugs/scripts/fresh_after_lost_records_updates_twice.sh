#: Wrong answers
#: If the heads have lost a job's latest records, as after a restore or `recover --from`, only `--fresh` goes on. That starts on the
#: half-updated files, and updates them twice. Put them back first, as the run says, or give `--undo` once, though it is refused.
#: Shows: FAULT: exit 0, state.txt is 115
# The control restores records from before the job began. That advice is `discard`, and gives 110.
. "$(dirname "$0")/job.bash"; chmod +t "$D"; cluster --nodes 2 --slots 1
counter job.py; sed -i "s|i == 4|str(i) == open('$D/at').read()|" job.py; printf 100 > state.txt
[ "$CONTROL" ] || { printf 1 > "$D/at"; stopped "$T" run job.py; }
"$T" down; cp -a "$D/cluster/data/head0" "$D/backup"; up
printf 4 > "$D/at"; stopped "$T" run job.py
"$T" down; rm -r "$D/cluster/data/head0"; mv "$D/backup" "$D/cluster/data/head0"; up
stops job.py; cat ../first.err
if job=$(grep -oP 'discard --any-user \K\w+' ../first.err); then "$T" discard --any-user "$job"; resumed state.txt "$T" run job.py; fi
grep -q -- 'afresh, with --fresh' ../first.err || broken "other advice"
resumed state.txt "$T" run --fresh job.py
