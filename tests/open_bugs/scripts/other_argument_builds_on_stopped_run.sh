#: Wrong answers
#: A run with other arguments builds on a stopped job's half-updated files, with only a notice. Finish that job first.
#: Varies: only a sleep orders it.
#: Shows: FAULT: exit 0
# `study.py 6` advances a state a year at a time, and notes each year. Ctrl-C comes in year 2. `study.py 8` follows.
# Line by line the state ends with 8 years, whether or not the first run is undone. Right: that, or a refusal.
# Control: both runs have one --job name.
. "$(dirname "$0")/job.bash"
cat > study.py <<'P'
import os, sys, time, tessel
from pathlib import Path
CTL = Path(tessel.untracked(os.path.abspath("../ctl")))
@tessel.task
def advance(state: tessel.ReadWriteFile, year):
    if year == 2 and not (CTL / "go").exists():
        (CTL / "waiting").touch(); time.sleep(100)
    Path(state).write_text(Path(state).read_text() + f" {year}")
for year in range(int(Path("next_year").read_text()), int(sys.argv[1])):
    advance("state.txt", year)
    Path("next_year").write_text(str(year + 1))
print(Path("state.txt").read_text())
P
echo -n years > state.txt; echo 0 > next_year; name=${CONTROL:+--job study}
behind $name study.py 6; await ../ctl/waiting; sleep 3; kill -INT $script; wait $script; touch ../ctl/go
echo "the stopped run left '$(cat state.txt)' and next_year $(cat next_year)"
run $name study.py 8 > ../out 2> ../err; status=$?; cat ../err
[ "$status $(cat ../out)" = "0 years 0 1 2 3 4 5 6 7" ] || refused $status ../err
verdict $? "exit $status, '$(cat ../out)'; line by line, years 0 to 7"
