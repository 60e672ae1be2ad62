#: Correct scripts that are refused
#: The resume of a killed script that builds with f2py is refused at its end. Build before the run.
#: Varies: only a sleep orders it.
#: Shows: FAULT: the resume ended with status 1
# The script builds an f2py module, and is killed later, in its tasks. The same, unedited command then
# runs to its end, is undone, and says "the edited script looked for ...". Needs gfortran, meson and ninja.
# With `control`, f2py gets `--build-dir`, and so leaves no folder of a random name in $TMPDIR.
source "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; export PATH=$(dirname "$T"):$PATH
for program in gfortran meson ninja; do command -v $program >/dev/null || needs $program; done
mkdir job && cd job
cat > run.py <<'END'
import os, subprocess, sys, time
from pathlib import Path
from tessel import task

Path("soil.f90").write_text("real(8) function twice(x)\nreal(8) :: x\ntwice = 2 * x\nend\n")
build = [sys.executable, "-m", "numpy.f2py", "-c", "soil.f90", "-m", "soil", "--backend", "meson"]
subprocess.run(build + sys.argv[1:], check=True, capture_output=True)
print("built", file=sys.stderr, flush=True)


@task
def member(x):
    time.sleep(2)
    return 2 * x


print([member(x) for x in range(3)])
END
words=(); [ "$2" = control ] && words=(--build-dir build)
setsid "$T" run run.py "${words[@]}" >"$D/out1" 2>"$D/err1" & run=$!
for _ in $(seq 1200); do grep -q built "$D/err1" && break; sleep 0.05; done
sleep 1; kill -9 -- -$run 2>/dev/null || broken "the run had ended"
wait $run 2>/dev/null; sleep 3
timeout 100 "$T" run run.py "${words[@]}" >"$D/out" 2>"$D/err"; status=$?
[ $status = 0 ] && [ "$(cat "$D/out")" = "[0, 2, 4]" ]
verdict $? "the resume ended with status $status: $(tail -1 "$D/err" | cut -c1-160)"
