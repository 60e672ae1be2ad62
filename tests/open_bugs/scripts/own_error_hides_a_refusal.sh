#: Wrong answers
#: If the script raises while a refusal waits, the refusal is dropped and wrong files stay. Use `--fresh` once it is mended.
#: Varies: only a sleep orders it.
#: Shows: FAULT: exit 1
# Members read forcing.txt through a cached loader, and each writes a file. The script rewrites forcing.txt
# between the calls. That is refused, since workers' caches differ from the one cache line by line. But here
# the script's last line raises. `control`: it does not.
# Right: the line-by-line files, or an error that names the call's line. The fault: other numbers in the
# files, and only the script's own error, which the line-by-line run has too.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=4
cat > job.py <<'P'
import functools, pathlib, sys, time, tessel
@functools.cache
def forcing():
    return pathlib.Path("forcing.txt").read_text()
@tessel.task
def member(source: tessel.ReadFile, out: tessel.WriteFile):
    time.sleep(1)
    pathlib.Path(out).write_text(forcing())
for number in range(4):
    pathlib.Path("forcing.txt").write_text(f"{280 + number}\n")
    member("forcing.txt", f"member{number}.txt")
if sys.argv[1] != "control":
    raise RuntimeError("a typo in the plotting code")
P
timeout 60 "$T" run job.py "${2:-raises}" 2> err; status=$?; cat err
got=$(cat member?.txt 2> /dev/null | xargs); want="280 280 280 280"
grep -qE 'job.py(:|", line )(4|8|10|11)\b' err && named=yes || named=no
[ "$got" = "$want" ] || [ "$status $named" = "1 yes" ]
verdict $? "exit $status; the call is named: $named; the files hold $got (line by line: $want)"
