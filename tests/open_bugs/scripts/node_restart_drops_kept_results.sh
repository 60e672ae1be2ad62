#: Lost data
#: One node is low on room, and for a moment only one other is up, as during a restart. The heads drop the results that
#: `--reuse` has kept, though the other nodes have ample room and no job is running. Drain a full node first.
#: Shows: 12 of 12 kept results were made anew
. "$(dirname "$0")/lib.bash"
node() { "$T" node --slots 1 --name "$@" 2>> "$D/nodes.log" & started+=($!); }
until_() { for _ in $(seq "$1"); do eval "$2" && return; sleep 0.2; done; return 1; }
"$T" head 2> head.log & started+=($!)
await cluster/addresses/head0
node large0; node large1; node small --store-size 4MB
until_ 100 '"$T" status | grep -q "3 up"' || broken "no nodes"
mkdir study && cd study && cat > s.py <<P
import os, tessel
@tessel.task
def draw(member):
    return os.urandom(400_000)
for member in range(12):
    print(tessel.sync(draw(member))[:8].hex())
P
timeout 60 "$T" run --reuse s.py > "$D/first" || broken "the first run failed"
if [ "$2" != control ]; then  # Repair fills the small node.
  restarted=$(pid large0); kill "$restarted"; wait "$restarted"
fi
until_ 150 'grep "were dropped" "$D/head.log"'
[ "$2" = control ] || node large0
until_ 100 '"$T" status | grep -q "3 up"' || broken "the node did not return"
timeout 60 "$T" run --reuse s.py > "$D/second" || broken "the second run failed"
changed=$(grep -cvxFf "$D/first" "$D/second")
verdict "$changed" "$changed of 12 kept results were made anew"
