# As in tidying_resume_keeps_done_steps, but after an edit, and in a loop's `except` block that leaves it or is around a call.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
script() { cat > job.py <<P
import numpy as np, tessel
end = int(open(tessel.untracked("$D/ctl/end")).read())
@tessel.task
def step(state: tessel.ReadWrite):
    state += np.random.default_rng().random(state.shape)
mean = tessel.task(lambda state: float(state.mean()))
state = np.zeros(200_000)
for year in range(6):
    step(state)
    print(year, tessel.sync(mean(state)), flush=True)
    try:
        $1
        if year == end:
            raise OSError
    except OSError:
        np.save("checkpoint.npy", state)
        $2
P
}
script pass raise; echo 4 > ../ctl/end; stops job.py; mv ../first ../shown
echo 1 > ../ctl/end
for edit in "pass raise#edited" "tessel.task(abs)(year) pass"; do
  script $edit; stops job.py
  grep -q "gave a different result" ../first.err || broken "$(cat ../first.err)"
done
echo 9 > ../ctl/end; finishes job.py > ../last
head -5 ../last | cmp - ../shown; verdict $? "$(cat ../shown ../last)"
