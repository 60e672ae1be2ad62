#: Wrong answers
#: `--reuse` keeps a result after an upgrade of a system program that a shell script runs. Use `--fresh`.
#: Shows: FAULT: exit 0, 'faulty'
# A task runs a shell script, which runs a program in /usr/bin. That program is upgraded, in a private mount namespace.
# Right: --reuse gives the new program's result. Control: the Python file names the program too.
[ "$IN_NAMESPACE" ] || { unshare -m true || { echo "It needs root."; exit 3; }; IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"; }
. "$(dirname "$0")/job.bash"
tidy() { umount /usr/bin/factor; umount /usr/bin/factor; }
release() {
  printf '#include <stdio.h>\nint main(void) { puts("%s"); }\n' "$1" | cc -x c -o "../$1" - || broken "no cc"
  mount --bind "../$1" /usr/bin/factor || broken "cannot mount"
}
echo 'factor "$1"' > process.sh
cat > study.py <<P
import subprocess, tessel
@tessel.task
def process(n):
    return subprocess.check_output([$([ "$CONTROL" ] && echo '"factor"' || echo '"sh", "process.sh"'), str(n)], text=True).strip()
print(tessel.sync(process(6)))
P
release faulty; [ "$(run --reuse study.py)" = faulty ] || broken "the first run failed"
release corrected; run --reuse study.py > ../out 2> ../err; status=$?; cat ../err
[ "$status $(cat ../out)" = "0 corrected" ] || refused $status ../err
verdict $? "exit $status, '$(cat ../out)'; line by line, 'corrected'"
