# A loop gathers results, has a program add a row, and removes each input that it listed. It stops half way.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"
unset TESSEL_CLUSTER; mkdir -p work/in && cd work || broken setup
for n in 1 2 3 4; do echo $n > in/$n; done
echo 'echo "$1" >> rows' > ../note.sh
cat > ../s.py <<P
import glob, os, subprocess, tessel
@tessel.task
def read(raw: tessel.ReadFile):
    return int(open(raw).read())
results = []
for raw in sorted(glob.glob("in/*")):
    if raw == "in/3" and os.path.exists("$D/stop"):
        raise RuntimeError("stop here")
    results.append(tessel.sync(read(raw)))
    subprocess.run(["sh", "../note.sh", raw], check=True)
    os.remove(raw)
print(sum(results))
P
stopped "$T" run ../s.py
total=$(timeout 60 "$T" run ../s.py)
[ "$total $(wc -l < rows)" = "10 4" ]; verdict $? "total $total, $(wc -l < rows) rows; line by line: 10, 4 rows"
