#: Wrong answers
#: GPUs' models are not compared, so a job on unlike ones can give other bits than on the first alone. Show a job only one model,
#: as by `CUDA_VISIBLE_DEVICES`.
#: Shows: FAULT: exit 0, and it printed 0.6 0.6000000000000001
# The devices are stand-ins, whose kernels add in another order. Each call waits for the other, so they get one each.
. "$(dirname "$0")/job.bash"
mkdir ../bin
[ "$CONTROL" ] && second=A100 || second=H100
printf '#!/bin/sh\necho "GPU 0: A100 (UUID: GPU-a)"; echo "GPU 1: %s (UUID: GPU-b)"\n' $second > ../bin/nvidia-smi
chmod +x ../bin/nvidia-smi
export PATH=$D/bin:$PATH TESSEL_SLOTS=4
unset CUDA_VISIBLE_DEVICES SLURM_JOB_ID
cat > job.py <<'P'
import os, subprocess, time, tessel
SCRIPT, BEGUN = os.getpid(), tessel.untracked(os.path.abspath("../ctl"))
@tessel.task(gpus=1)
def total(member):
    os.makedirs(f"{BEGUN}/{member}", exist_ok=True)
    while os.getpid() != SCRIPT and len(os.listdir(BEGUN)) < 2:
        time.sleep(0.01)
    cards = subprocess.check_output(["nvidia-smi", "-L"], text=True).splitlines()
    card = cards[int(os.environ["CUDA_VISIBLE_DEVICES"])]
    return 0.1 + (0.2 + 0.3) if "A100" in card else (0.1 + 0.2) + 0.3
print(*sorted([total(member) for member in range(2)]))
P
[ "$(finishes --sequential job.py)" = "0.6 0.6" ] && rmdir ../ctl/* || broken "line by line differs"
run job.py > ../out 2> ../err; status=$?
[ "$status $(cat ../out)" = "0 0.6 0.6" ] || refused $status ../err
verdict $? "exit $status, and it printed $(cat ../out)"
