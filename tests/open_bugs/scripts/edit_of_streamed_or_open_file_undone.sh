#: Wrong answers
#: While a run is alive, someone else edits a file that the script has written and not closed, or that it or its program
#: wrote through a C stream or a mapping, as `np.save` and a shell's `>` do. The resume undoes that edit unasked, saves the
#: file, and says where. Stop the run before you edit.
#: Shows: FAULT: undone unasked: array shell mapped open
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
undone=()
try() {
  mkdir "$D/$1"; cd "$D/$1"
  cat > s.py <<P
import os, time, numpy as np, tessel
$2
if os.path.exists("$D/stop"):
    open(tessel.untracked("$D/$1.written"), "w").close()
    while not os.path.exists(tessel.untracked("$D/$1.edited")):
        time.sleep(0.01)
    raise RuntimeError("stop here")
P
  { await "$D/$1.written"; echo edited > out.npy; touch "$D/$1.edited"; } &
  stopped "$T" run s.py; wait
  timeout 60 "$T" run s.py
  grep -q edited out.npy || undone+=("$1")
}
try closed 'with open("out.npy", "w") as file: file.write("1")'
try array 'np.save("out.npy", np.arange(3))'
try shell 'os.system("echo 1 > out.npy")'
try mapped 'np.memmap("out.npy", mode="w+", shape=3)[:] = 1'
try open 'print(1, file=(file := open("out.npy", "w")), flush=True)'
verdict ${#undone[@]} "undone unasked: ${undone[*]}"
