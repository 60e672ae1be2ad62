#: Wrong answers
#: A resume undoes the unpacking of a download, and the script skips it since the archive is cached. Untrack both.
#: Shows: FAULT: exit 0, 'total 0'
# A script downloads an archive to ~/.cache and unpacks it, unless the archive is there. It stops later, for any reason.
# The resume undoes the unpacking, keeps the archive, finds no data, and ends with 0. Right: the total of one run, or a
# refusal. Control: the archive lies in the job's folder.
. "$(dirname "$0")/job.bash"
export HOME=$D/user; unset XDG_CACHE_HOME; mkdir -p "$HOME/.cache" ../source
for n in 1 2 3 4; do echo $n > ../source/station$n.txt; done; tar -cf ../stations.tar -C ../source .
cat > study.py <<'P'
import glob, os, shutil, sys, tarfile, tessel
from pathlib import Path
@tessel.task
def rainfall(path: tessel.ReadFile):
    return int(open(path).read())
archive = Path(sys.argv[1]).expanduser()
if not archive.exists():
    shutil.copy("../stations.tar", archive)  # The download.
    tarfile.open(archive).extractall("data")
total = sum(tessel.sync([rainfall(path) for path in sorted(glob.glob("data/*.txt"))]))
if not os.path.exists(tessel.untracked("../ctl/go")):
    print("stop here", file=sys.stderr, flush=True); os.kill(os.getpid(), 9)
print("total", total)
P
where=$([ "$CONTROL" ] && echo stations.tar || echo '~/.cache/stations.tar')
stops study.py "$where"; touch ../ctl/go
run study.py "$where" > ../out 2> ../err; status=$?; cat ../err
[ "$status $(cat ../out)" = "0 total 10" ] || refused $status ../err
verdict $? "exit $status, '$(cat ../out)'; one run prints 'total 10'"
