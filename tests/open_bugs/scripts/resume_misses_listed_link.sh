#: Wrong answers
#: A resume misses that a file has become a link, if a task has seen its kind only in a listing. Use `--fresh`.
#: Shows: FAULT: the resume gives False
. "$(dirname "$0")/job.bash"; mkdir in; touch in/file target
cat > job.py <<P
import os, tessel
print(tessel.task(lambda: any(entry.is_symlink() for entry in os.scandir("in")))())
assert not os.path.exists("$D/stop"), "stop here"
P
stopped "$T" run job.py; ln -sf ../target in/file
got=$(run job.py); [ "$got" = True ]; verdict $? "the resume gives $got"
