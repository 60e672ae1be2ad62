# The script converts each new raw file, and compresses it with `gzip`. It stops half way. `control`: it does not stop.
# Right: the same command finishes, and leaves three outputs and three .gz files.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir -p exp/raw; cd exp; for i in 0 1 2; do echo $i > raw/$i.csv; done
cat > study.py <<P
import glob, os, subprocess, tessel
@tessel.task
def convert(raw: tessel.ReadFile, out: tessel.WriteFile):
    with open(out, "w") as file:
        file.write(open(raw).read())
for raw in sorted(glob.glob("raw/*.csv")):
    convert(raw, raw[:-3] + "nc")
    subprocess.run(["gzip", raw], check=True)
    if raw == "raw/1.csv" and os.path.exists("$D/stop"):
        tessel.barrier()
        raise RuntimeError("stop here")
P
[ "$2" = control ] || stopped "$T" run study.py
timeout 60 "$T" run study.py < /dev/null || timeout 60 "$T" run study.py < /dev/null; status=$?; got=$(echo $(ls raw))
[ "$status $got" = "0 0.csv.gz 0.nc 1.csv.gz 1.nc 2.csv.gz 2.nc" ]
verdict $? "exit $status, raw holds: $got"
