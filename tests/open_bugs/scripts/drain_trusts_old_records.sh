#: Lost data
#: While the heads have records from a backup, `tessel drain` moves only the outputs that those name, and reports
#: success. Later outputs are lost with the drained disks. Put the latest records back first.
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
touch "$D/stop-0"; stopped "$T" run s.py > /dev/null; rm "$D/stop-0"
down; cp -a "$D/cluster/data/head0" "$D/backup"; up
touch "$D/stop-3"; stopped "$T" run s.py > "$D/first"; rm "$D/stop-3"
down; cp -a "$D/cluster/data/head0" "$D/latest"
[ "$2" = control ] || records backup
up --nodes 4
if timeout 100 "$T" drain node0 node1; then
  down; rm -r "$D"/cluster/data/node[01]  # The drained machines are replaced.
else
  down
fi
records latest; up --nodes 4
timeout 100 "$T" run s.py > "$D/second"; status=$?
[ $status = 0 ] && cmp "$D/first" "$D/second"
verdict $? "with the latest records back, the resume ended with $status"
