#: Wrong answers
#: After an edit, a stopped run's file is saved elsewhere, and not put back, if its name only looks random, as a hash
#: of parameters does, and the new run makes one like it. The run says where it is. Move it back.
#: Shows: FAULT: 1 of 2 results
# See journal/edits-between-runs.md.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w
cat > s.py <<P
import hashlib, os, pathlib, tessel
settings = b"factor 1"
pathlib.Path(f"result-{hashlib.sha256(settings).hexdigest()[:16]}").write_bytes(settings)
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run s.py; sed -i 's/factor 1/factor 2/' s.py
timeout 60 "$T" run s.py || broken "the resume failed"
set -- result-*; [ $# = 2 ]; verdict $? "$# of 2 results"
