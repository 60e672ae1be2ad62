#: Lost data
#: An account was admitted by its number, and later gets a login name on the heads' machine. Its stopped jobs then get
#: no repair, so lost disks cost done results, and `tessel drain` waits for ever. Only the head's log says so.
#: Shows: no repair after the first loss.*the resume ended with 1
if [ -z "$HAS_OWN_MOUNTS" ]; then
  unshare -m true || { echo "It needs root."; exit 3; }
  HAS_OWN_MOUNTS=1 exec unshare -m bash "$0" "$@"
fi
. "$(dirname "$0")/lib.bash"
ANN=61501
ann() { setpriv --reuid $ANN --regid $ANN --clear-groups env HOME="$D/ann" TESSEL_HOME="$D/ann/home" TESSEL_CLUSTER="$D/ann/credential" "$@"; }
umask 022; chmod 755 "$D"; chmod 1777 "$D/tmp"
logins() { printf '%s\n' root:x:0:0::/root:/bin/sh "$@" > "$D/passwd"; }
logins; mount --bind passwd /etc/passwd || needs "bind mounts"
mkdir -p ann/study && cd ann/study && cat > s.py <<P
import os, tessel
@tessel.task
def draw():
    return os.urandom(8).hex()
print(draw())
if os.path.exists(tessel.untracked("$D/stop")):
    raise RuntimeError("stop here")
P
chown -R $ANN:$ANN "$D/ann" && ann "$T" --version || needs "a Python that all accounts can run"
up --nodes 3 --slots 1
"$T" admit $ANN --to "$D/ann/credential" || broken "tessel admit failed"
touch "$D/stop"; first=$(ann timeout 60 "$T" run s.py 2> /dev/null); rm "$D/stop"
[ "$2" = control ] || logins "ann:x:$ANN:$ANN::$D/ann:/bin/sh"
holders() { (cd "$D/cluster/data" && grep -rlF "$first" node*/accounts/*/packs-* | cut -d/ -f1 | sort -u); }
lose() { kill -9 "$(pid "$1")"; rm -rf "$D/cluster/data/$1"; }
[ "$first" ] && read -r one other more < <(holders | xargs) && [ "$other" ] && [ -z "$more" ] || broken "no two copies"
lose "$one"; repair="no repair"
for _ in $(seq 300); do
  [ "$(holders | wc -l)" = 2 ] && repair=repair && break
  grep "caretaker of job .* ended with status" "$D/cluster/logs/head0.log" && break
  sleep 0.2
done
lose "$other"; logins; up
second=$(ann timeout 100 "$T" run s.py); status=$?
[ "$status $second" = "0 $first" ]
verdict $? "there was $repair after the first loss, and after the second the resume ended with $status"
