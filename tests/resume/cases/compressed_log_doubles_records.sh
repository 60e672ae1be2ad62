# The script logs through a RotatingFileHandler that compresses its backups. control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
cat > s.py <<'P'
import gzip, logging.handlers, os, tessel
@tessel.task
def mean(year):
    return year + 0.5
log = logging.handlers.RotatingFileHandler("run.log", maxBytes=20, backupCount=9)
def compress(source, backup):
    with open(source, "rb") as old, gzip.open(backup, "wb") as new:
        new.write(old.read())
    os.remove(source)
log.namer, log.rotator = lambda name: name + ".gz", compress
logging.basicConfig(level=logging.INFO, handlers=[log], format="%(message)s")
for year in range(3):
    logging.info("the mean is %s", tessel.sync(mean(year)))
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"; }
touch go; "$T" run s.py > second 2> err; status=$?; tail -3 err; got="$(gzip -cdf run.log* | wc -l) records"
[ "$status $got" = "0 3 records" ]; verdict $? "exit $status, $got; line by line: 3 records"
