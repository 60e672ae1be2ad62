#: Wrong answers
#: After the owner's `tessel discard --any-user`, the account has no job, but its undo log stays. Its next run starts
#: from the discarded job's first files, and saves the later ones. Give that run `--fresh`.
#: Shows: exit 0, state.txt is 110
. "$(dirname "$0")/lib.bash"
ANN=61501
ann() { setpriv --reuid $ANN --regid $ANN --clear-groups env HOME="$D/ann" TESSEL_HOME="$D/ann/home" TESSEL_CLUSTER="$D/ann/credential" "$@"; }
umask 022; chmod 755 "$D"; chmod 1777 "$D/tmp"
mkdir -p ann/study && cd ann/study && counter s.py && printf 100 > state.txt
chown -R $ANN:$ANN "$D/ann" && ann "$T" --version || needs "root, and a Python that all accounts can run"
up --nodes 2 --slots 1
"$T" admit $ANN --to "$D/ann/credential" || broken "tessel admit failed"
touch "$D/stop"; ann timeout 60 "$T" run s.py 2>&1 | grep "stop here" > /dev/null || broken "the first run failed"; rm "$D/stop"
if [ "$2" = control ]; then ann "$T" discard s.py; else "$T" discard --any-user s.py; fi || broken "tessel discard failed"
ann timeout 60 "$T" run s.py; status=$?
[ "$status $(cat state.txt)" = "0 115" ]
verdict $? "exit $status, state.txt is $(cat state.txt); line by line: 115"
