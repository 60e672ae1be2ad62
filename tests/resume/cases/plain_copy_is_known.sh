# A stopped job's folder is copied with no attributes. Right: the run there asks, and then resumes with --moved-from.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
mkdir -p top/w && chmod +t . && cd top/w && counter s.py && printf 100 > state.txt
stopped "$T" run s.py
await "$("$PYTHON" -c '
import json, os
print(json.loads(os.getxattr(".", next(n for n in os.listxattr(".") if "tessel-undo" in n)))[0])')/run-0/seal"
cp -r . ../copy && cd ../copy
timeout 60 "$T" run s.py 2>&1 | grep -e --moved-from || verdict 1 "it did not ask, and left $(cat state.txt)"
resumed state.txt "$T" run --moved-from ../w s.py
