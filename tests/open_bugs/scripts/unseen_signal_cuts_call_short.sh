#: Wrong answers
#: A call that a signal from outside cuts short counts as done if a static program handles the signal, if the task takes it
#: with `sigwait` or the like, or if it kills a child that is collected by `wait`, not `waitpid`. Have the task check that
#: its work is complete.
#: Shows: FAULT: cut short: wait sigwait
. "$(dirname "$0")/lib.bash"; mkdir work; cd work
cat > job.py <<'P'
import os, signal, sys, tessel
way = sys.argv[1]
mark = tessel.untracked(f"../{way}")
def is_first_attempt():
    if os.path.exists(mark):
        return False
    with open(mark, "w") as file:
        print(os.getpid(), file=file)
    return True
@tessel.task
def simulate():
    if way == "sigwait":
        before = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        is_stopped = signal.sigtimedwait([signal.SIGTERM], 60 * is_first_attempt())
        signal.pthread_sigmask(signal.SIG_SETMASK, before)
        return 1 if is_stopped else 3
    source, sink = os.pipe()
    if not (child := os.fork()):
        os.write(sink, b"1")
        if is_first_attempt():
            signal.pause()
        os.write(sink, b"23")
        os._exit(0)
    os.close(sink)
    os.wait() if way == "wait" else os.waitpid(child, 0)
    with open(source) as steps:
        return len(steps.read())
print(tessel.sync(simulate()), "steps")
P
up --nodes 2 --slots 1; short=()
for way in ${2:-wait sigwait}; do  # The control is `waitpid`.
  timeout 100 "$T" run job.py "$way" > ../out & run=$!
  await "../$way"; until [ -s "../$way" ]; do sleep 0.05; done
  kill "$(cat "../$way")"; wait $run || broken "the run failed"
  [ "$(cat ../out)" = "3 steps" ] || short+=("$way")
done
verdict ${#short[@]} "cut short: ${short[*]}"
