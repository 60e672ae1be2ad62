#: Wrong answers
#: `--keep` of a link to a folder keeps nothing in it. Name the target.
#: Shows: FAULT: the run started from year 0
# `checkpoints` is a link to a folder on scratch. `--keep checkpoints/` undoes all that is in it, with no word,
# so the model starts again from year 0. Control: it is a plain folder.
. "$(dirname "$0")/job.bash"
if [ $CONTROL ]; then mkdir checkpoints; else mkdir ../scratch; ln -s ../scratch checkpoints; fi
cat > study.py <<'E'
import os, tessel
from pathlib import Path
CTL = tessel.untracked(os.path.abspath("../ctl"))
@tessel.task
def advance(year):
    return year + 10
state = Path("checkpoints/year")
year = int(state.read_text()) if state.exists() else 0
print(year)
state.write_text(str(tessel.sync(advance(year))))
assert not os.path.exists(f"{CTL}/stop")
E
touch ../ctl/stop; stops study.py; rm ../ctl/stop
got=$(run --keep checkpoints/ study.py 2>../err); status=$?; cat ../err
refused $status ../err && verdict 0 "it asks"
[ "$got" = 10 ]
verdict $? "the run started from year $got; the kept checkpoint had 10"
