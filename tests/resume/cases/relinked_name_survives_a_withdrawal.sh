# A run makes a hard link, removes it and makes it again. It is undone, put back for an analysis, and undone again.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
echo old > a
cat > job.py <<P
import os, tessel
os.link("a", "b"), os.remove("b"), os.link("a", "b")
print(tessel.task(abs)(-1), file=open("result", "a"))
assert not os.path.exists("$D/ctl/stop")
P
cp job.py ../whole.py; touch ../ctl/stop; stops job.py; rm ../ctl/stop
echo 'import tessel; open("result").read(); raise ValueError' > job.py; stops job.py
cp ../whole.py job.py; run job.py; status=$?
[ "$status $(cat result)" = "0 1" ] && [ a -ef b ]; verdict $? "exit $status: $(ls -i)"
