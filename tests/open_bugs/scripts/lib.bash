# Sourced by the shell scripts here. Usage of each: bash NAME.sh PATH/TO/tessel
# Exit status: 0 the behaviour is right, 1 the fault is present, 2 the set-up failed, 3 this machine lacks something.
[ -x "$1" ] || { echo "usage: bash $0 PATH/TO/tessel"; exit 2; }
HERE=$(dirname "$(realpath "$0")")
T=$(realpath -s "$1"); PYTHON=$(dirname "$T")/python; D=$(mktemp -d) && cd "$D" && mkdir tmp || exit 2
export TESSEL_HOME=$D/home TMPDIR=$D/tmp TESSEL_CLUSTER=$D/cluster TESSEL_PROGRESS=off
started=()  # Processes to end on the way out, besides the members that `up` started.
clean_up() {
  for one in "${started[@]}"; do [ "$(readlink "/proc/$one/cwd")" = "$D" ] && kill -9 "$one"; done
  [ -d "$D/cluster" ] && "$T" down --cluster "$D/cluster"
  rm -rf "$D" || { sleep 2; rm -rf "$D"; }
}
trap 'clean_up >/dev/null 2>&1' EXIT
broken() { echo "NOT SET UP: $*"; exit 2; }
up() { "$T" up "$@" >/dev/null || broken "tessel up failed"; }
pid() { sed 's/.*"pid": *\([0-9]*\).*/\1/' "$D/cluster/run/$1.json"; }
await() { for _ in $(seq 1200); do [ -e "$1" ] && return; sleep 0.05; done; broken "no $1"; }
figure() { "$PYTHON" -c 'import json, sys; print(json.load(open(sys.argv[1]))[sys.argv[2]])' "$@"; }
# refused STATUS FILE: the run stopped by itself, and its standard error has a message and no traceback.
refused() { [ "$1" -gt 0 ] && [ "$1" -lt 124 ] && grep -q '^tessel: ' "$2" && ! grep -q Traceback "$2"; }
# verdict FAULTS FIGURE...: print the last line and exit.
verdict() { if [ "$1" = 0 ]; then echo "RIGHT: ${*:2}"; exit 0; else echo "FAULT: ${*:2}"; exit 1; fi; }
needs() { echo "It needs $*."; exit 3; }
large() { [ "$OPEN_BUGS_LARGE" ] || needs "$*; set OPEN_BUGS_LARGE=1"; }
# `counter FILE` writes a script that adds 1, ten times, to state.txt (or to its argument). It raises half way while $D/stop exists.
counter() { cat > "$1" <<P
import os, sys, tessel
@tessel.task
def step(state: tessel.ReadWriteFile):
    value = int(open(state).read())
    with open(state, "w") as file:
        file.write(str(value + 1))
for i in range(10):
    step(sys.argv[1] if sys.argv[1:] else "state.txt")
    if i == 4:
        tessel.barrier()
        if os.path.exists("$D/stop"):
            raise RuntimeError("stop here")
P
}
# `stopped COMMAND...` runs it to that exception.
stopped() { touch "$D/stop"; timeout 60 "$@" 2> "$D/err"; grep -q "stop here" "$D/err" || broken "$(cat "$D/err")"; rm "$D/stop"; }
# `resumed FILE COMMAND...`: right if FILE ends as 110, or if the run is refused and leaves 105.
resumed() {
  timeout 60 "${@:2}" 2> "$D/err"; status=$?; cat "$D/err"; got=$(cat "$1")
  [ "$status $got" = "0 110" ] || { [ "$got" = 105 ] && refused $status "$D/err"; }
  verdict $? "exit $status, $(basename "$1") is $got; line by line: 110"
}
