"""A refusal that is waiting is never dropped, and nothing doubtful gets out before it."""

import pytest

from tests.support.scripts import SCRIPT, write_files

START = """
import os, subprocess, time
import numpy as np
import tessel

@tessel.task
def member(n):
    np.random.seed(n)
    return np.random.rand()

@tessel.task
def save(value, out: tessel.WriteFile):
    open(out, "w").write(str(value))

@tessel.task
def fail():
    raise KeyError("later")

member(1)
drawn = np.random.rand()
"""
ENDINGS = {
    "own-error": "save(drawn, 'out'); raise KeyError('later')",
    "tasks-error": "save(drawn, 'out'); fail()",
    "barrier": "save(drawn, 'out'); fail(); tessel.barrier()",
    "sync": "tessel.sync(save(drawn, 'out'))",
    "program": "subprocess.run(['sh', '-c', f'echo {drawn} > out'], capture_output=True)",
}


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.usefixtures("one_go")
def test_it_is_shown_and_no_file_has_the_wrong_draw(ending, cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: START + ENDINGS[ending]})
    outcome = cluster.runner.run(tmp_path)
    assert "seeds the global generator" in outcome.stderr, str(outcome)
    assert "KeyError: 'later'" in outcome.stderr or "error" not in ending
    assert outcome.status == 1 and "out" not in outcome.files


@pytest.mark.parametrize(
    "then", ["time.sleep(6)", "time.sleep(6); os.kill(os.getpid(), 2)", "os.system('sh -c :')"]
)
def test_a_doubtful_sum_is_never_printed(then, cluster, tmp_path):
    script = f"""
        import os, time
        import numpy as np
        import tessel

        @tessel.task
        def add(total: tessel.Accumulate[np.ndarray]):
            total += 1

        @tessel.task
        def surface(model):
            return model["field"]

        model = dict(field=np.zeros(3))
        total = surface(model)
        add(total)
        print("sum", model["field"].sum(), flush=True)
        {then}
        tessel.sync(total)
    """
    write_files(tmp_path, {SCRIPT: script})
    outcome = cluster.runner.run(tmp_path)
    refused, right = (130, 130) if "kill" in then else (1, 0)
    assert (outcome.status, outcome.stdout) in ((refused, ""), (right, "sum 3.0\n")), str(outcome)
