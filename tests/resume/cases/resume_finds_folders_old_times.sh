# The stopped run made a file in the older of two folders. The resume finds that one older still.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
mkdir old new; touch -d 2020-01-01 old; touch -d 2021-01-01 new
cat > s.py <<P
import os, tessel
print(max(["old", "new"], key=os.path.getmtime))
open("old/superseded", "w").close()
assert not os.path.exists("$D/ctl/stop")
P
touch ../ctl/stop; stops s.py; rm ../ctl/stop; again=$(finishes s.py)
[ "$again" = "$(cat ../first)" ]; verdict $? "it picked $(cat ../first), and then $again"
