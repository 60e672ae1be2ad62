# A task fills a folder, and the script write-protects it. Right: every folder has its file. Root is not held back.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
[ "$(id -u)" != 0 ] || broken "it needs an account that is not root"
cat > job.py <<'P'
import os, time, tessel
@tessel.task
def run(folder):
    time.sleep(0.3)
    with open(f"{folder}/out.txt", "w") as file:
        file.write(folder)
for member in range(3):
    os.mkdir(folder := f"member{member}")
    run(folder)
    os.chmod(folder, 0o555)
P
timeout 60 "$T" run job.py; status=$?; count=$(ls member?/out.txt | wc -l); chmod u+w member?
[ "$status $count" = "0 3" ]; verdict $? "exit $status, $count of 3 files"
