#: Lost data
#: `tessel drain` takes out nodes that are down, though they hold the only copies of an `unknown` job. Put the
#: heads' records back first.
#: Shows: (?s)Drained node0, node1.*the resume ended with 1
. "$(dirname "$0")/lib.bash"
down() { "$T" down > /dev/null || broken "tessel down failed"; }
records() { rm -rf "$D/cluster/data/head0"; cp -a "$D/$1" "$D/cluster/data/head0"; }
mkdir study && cd study && cat > s.py <<P
import os, tessel
@tessel.task
def draw(member):
    return os.urandom(8).hex()
for member in range(4):
    print(draw(member))
    if os.path.exists(tessel.untracked(f"$D/stop-{member}")):
        raise RuntimeError("stop here")
P
up --nodes 2 --slots 1
# This backup is older than the job.
down; cp -a "$D/cluster/data/head0" "$D/backup"; up
touch "$D/stop-3"; stopped "$T" run s.py > "$D/first"; rm "$D/stop-3"
down; cp -a "$D/cluster/data/head0" "$D/latest"
[ "$2" = control ] || records backup
up
for _ in $(seq 100); do "$T" jobs | grep -qE "unknown|stopped" && break; sleep 0.1; done
"$T" node --name new0 --slots 1 2> /dev/null & "$T" node --name new1 --slots 1 2> /dev/null &
kill -9 "$(pid node0)" "$(pid node1)"
for _ in $(seq 100); do "$T" status | grep "2 down" | grep -q "2 up" && break; sleep 0.1; done
if timeout 100 "$T" drain node0 node1; then
  down; rm -r "$D"/cluster/data/node[01]  # The drained machines are replaced.
else
  down
fi
records latest; up --nodes 4
timeout 100 "$T" run s.py > "$D/second"; status=$?
[ $status = 0 ] && cmp "$D/first" "$D/second"
verdict $? "with the latest records back, the resume ended with $status"
