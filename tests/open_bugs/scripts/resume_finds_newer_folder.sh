#: Wrong answers
#: A resume does not put back the time of a folder in which the stopped run made or removed a file. So a script that picks
#: the newest folder may pick another. Pick it by name.
#: Shows: FAULT: it picked new, and then old
. "$(dirname "$0")/job.bash"
mkdir old new; touch -d 2020-01-01 old; touch -d 2021-01-01 new
cat > s.py <<P
import os, tessel
print(max(["old", "new"], key=os.path.getmtime))
open("old/superseded", "w").close()
assert not os.path.exists("$D/ctl/stop")
P
touch ../ctl/stop; stops s.py; rm ../ctl/stop; again=$(finishes s.py)
[ "$again" = "$(cat ../first)" ]; verdict $? "it picked $(cat ../first), and then $again"
