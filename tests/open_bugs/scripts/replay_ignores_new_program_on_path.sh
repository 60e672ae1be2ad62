#: Wrong answers
#: A resume replays the script's program though a new build lies earlier on `PATH`. Give its whole path.
#: Shows: FAULT: the resume printed 'old'
# The script runs ["model"], and fails since that build is old. The user installs a new one in a folder that is
# earlier on the same PATH, as ~/bin is. The resume replays the old build. Control: it is started through a shell.
. "$(dirname "$0")/job.bash"
mkdir ../own-bin ../site-bin; export PATH=$D/own-bin:$D/site-bin:$PATH
build() { printf '#!/bin/sh\necho %s\n' "$2" > "$1/model"; chmod +x "$1/model"; }
build ../site-bin old
cat > study.py <<'E'
import os, subprocess, tessel
CTL = tessel.untracked(os.path.abspath("../ctl"))
@tessel.task
def analyse(text):
    return text.strip()
print(tessel.sync(analyse(subprocess.check_output(["model"], text=True))))
assert not os.path.exists(f"{CTL}/stop")
E
[ $CONTROL ] && sed -i 's|\["model"\]|"model", shell=True|' study.py
touch ../ctl/stop; stops study.py; rm ../ctl/stop
build ../own-bin new
got=$(run study.py) || broken "the resume failed"
[ "$got" = new ]
verdict $? "the resume printed '$got'; 'new' is right"
