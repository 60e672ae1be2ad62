#: Wrong answers
#: With `--local`, a task's folder seems to be on another device, so `git` finds no repository above it. Set
#: `GIT_DISCOVERY_ACROSS_FILESYSTEM`.
#: Shows: FAULT: the version is unknown
# The nodes' work folders are on a local disk. In a declared run folder, git then finds no repository above it,
# and `tar --one-file-system` leaves the folder's files out. The control has all on one file system.
. "$(dirname "$0")/lib.bash"
cat >job.py <<'END'
import subprocess
from pathlib import Path
from tessel import WriteDir, task

@task
def simulate(run: WriteDir):
    run.mkdir()
    (run / "version").write_text(subprocess.getoutput(f"cd {run}; git describe --tags 2>/dev/null || echo unknown"))
    return subprocess.getoutput("tar c --one-file-system runs | tar t").split()

subprocess.run("git init -q; git -c user.name=a -c user.email=a commit -qm a --allow-empty; git tag v1", shell=True, check=True)
Path("runs").mkdir()
print(simulate(Path("runs/member0")))
subprocess.run(["rm", "-rf", ".git"])
END
LOCAL=$D/local; mkdir "$LOCAL"
if [ -z "$CONTROL" ]; then
  LOCAL=$(mktemp -d -p /dev/shm) || broken "no /dev/shm"
  trap 'clean_up >/dev/null 2>&1; rm -rf "$LOCAL"' EXIT
  [ "$(stat -c %d "$LOCAL")" != "$(stat -c %d .)" ] || needs "two file systems"
fi
up --nodes 2 --slots 2 --local "$LOCAL"
mkdir job && cd job && timeout 120 "$T" run ../job.py || broken "the run failed"
[ "$(cat runs/member0/version)" = v1 ]; verdict $? "the version is $(cat runs/member0/version)"
