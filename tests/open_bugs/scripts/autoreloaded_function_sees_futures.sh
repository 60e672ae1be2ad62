#: Wrong answers
#: In a notebook, a function that `%autoreload` has patched gets futures, so `is None` is wrong. Sync its arguments.
#: Varies: only a sleep orders it.
#: Shows: FAULT: it prints 'converged 4', and should count
# Under %autoreload 2 (IPython 9), the user edits the body of a function that counts the members that gave a result.
# Control: importlib.reload in its place.
. "$(dirname "$0")/notebook.bash"
notebook <<'STORY'
TEXT = """
from tessel import task

@task
def simulate(member):
    return None if member %% 2 else 1.5

def report(results):
    print("%s", len([each for each in results if each is not None]))
"""
CALL = "results = [study.simulate(i) for i in range(4)]\nstudy.report(results)"
Path("study.py").write_text(TEXT % "good")
kernel = Kernel()
kernel.must("import importlib" if CONTROL else "%load_ext autoreload\n%autoreload 2")
kernel.must("import tessel, study")
assert kernel.must(CALL) == "good 2"
time.sleep(1.5)
Path("study.py").write_text(TEXT % "converged")
kernel.must("importlib.reload(study)" if CONTROL else "pass")
cell = kernel.run(CALL)
verdict(cell.out == "converged 2" or cell.is_refused, f"it prints {cell.out or cell.error!r}, and should count 2")
STORY
