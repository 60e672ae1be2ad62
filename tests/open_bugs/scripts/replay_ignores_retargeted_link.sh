#: Wrong answers
#: A resume replays the script's program though the link to its folder now leads elsewhere. Give the real path.
#: Shows: FAULT: the resume printed 'old'
# The script runs a program in `current`, a link to a data set. After a stop, the user points the link at another.
# The resume replays the old data set's answer. Control: the program opens current/x, and does not change folder.
. "$(dirname "$0")/job.bash"
mkdir v1 v2; echo old > v1/x; echo new > v2/x; ln -s v1 current
cat > study.py <<'E'
import os, subprocess, tessel
CTL = tessel.untracked(os.path.abspath("../ctl"))
@tessel.task
def analyse(text):
    return text.strip()
print(tessel.sync(analyse(subprocess.check_output(["cat", "x"], cwd="current", text=True))))
assert not os.path.exists(f"{CTL}/stop")
E
[ $CONTROL ] && sed -i 's|"x"\], cwd="current"|"current/x"]|' study.py
touch ../ctl/stop; stops study.py; rm ../ctl/stop
ln -sfn v2 current
got=$(run study.py) || broken "the resume failed"
[ "$got" = new ]
verdict $? "the resume printed '$got'; 'new' is right"
