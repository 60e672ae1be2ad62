#: Hangs, crashes, stopped jobs and slowness
#: Calls of a task method run one at a time if the object also collects their results, since each gets all of `self`.
#: Collect them in a variable, and store that afterwards.
#: Shows: FAULT: the members met: False
. "$(dirname "$0")/job.bash"
where=self.results; [ "$CONTROL" ] && where=results
cat > job.py <<P
import os, time, tessel
notes = tessel.untracked("$D/ctl")
class Ensemble:
    @tessel.task
    def member(self, number):
        open(f"{notes}/{number}", "w").close()
        for _ in range(100):
            if os.path.exists(f"{notes}/1"):
                return True
            time.sleep(0.05)
    def run(self):
        $where = []
        for number in range(2):
            $where.append(self.member(number))
        return all($where)
print(Ensemble().run())
P
finishes job.py > ../out
grep -q True ../out; verdict $? "the members met: $(cat ../out)"
