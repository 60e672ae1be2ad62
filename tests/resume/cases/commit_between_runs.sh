# `git status` rewrites the index if a file's time has changed.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
command -v git >/dev/null || needs git
commit() { git add "$1" && git -c user.name=a -c user.email=a@example.org commit -qm "$1" || broken "no commit"; }
mkdir w && cd w && git init -q
cat > s.py <<P
import os, subprocess, tessel
@tessel.task
def step(i):
    return i
subprocess.run(["git", "status", "--porcelain"], check=True)
print(tessel.sync(step(1)))
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
commit s.py; touch -d yesterday s.py
stopped "$T" run s.py
echo "Mended." > notes; commit notes
timeout 120 "$T" run s.py; status=$?
verdict $status "exit $status"
