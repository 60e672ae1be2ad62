"""A loop that renames, removes or writes pending paths does what it does line by line."""

import textwrap

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

PRELUDE = """
def work(text):
    time.sleep(0.02)
    return f"<{text}>"
@task
def write(m, path: WriteFile): Path(path).write_text(work(m))
@task
def fill(m, folder: WriteDir):
    os.makedirs(folder, exist_ok=True)
    Path(folder, "h").write_text(work(m))
    return f"{folder}/h"
@task
def read(path: ReadFile): return work(Path(path).read_text())
@task
def model(folder: ReadWriteDir):
    inputs = {p.name: p.read_text() for p in sorted(Path(folder).iterdir()) if p.is_file()}
    Path(folder, "restart.out").write_text(work(inputs))
out = []
os.mkdir("archive")
for name in "template", "forcing0", "forcing1", "forcing2":
    Path(name).write_text(name)
for m in range(3):
"""
ENDING = """
print(sync(out))
"""
LOOPS = {
    "rename": 'write(m, "a")\nos.rename("a", f"r{m}")\nout.append(read(f"r{m}"))',
    "replace": 'write(m, "a")\nout.append(read(Path("a").replace("latest")))',
    "move": 'write(m, f"a{m}")\nout.append(read(shutil.move(f"a{m}", "archive")))',
    "remove": 'write(m, f"a{m}")\nout.append(read(f"a{m}"))\nPath(f"a{m}").unlink()',
    "copy": 'write(m, "a")\nshutil.copy("a", "archive")\nshutil.copyfile("a", f"c{m}")\n'
    'shutil.copy2(src="a", dst=Path(f"d{m}"))',
    "copy-tree": 'fill(m, "d")\nshutil.copytree("d", f"e{m}")\nmodel(f"e{m}")',
    "rename-folder": 'fill(m, "d")\nos.rename("d", f"archive/{m}")',
    "one-run-directory": 'os.makedirs("run")\nPath("run/nml").write_text(str(m))\nmodel("run")\n'
    'out.append(read("run/restart.out"))\nshutil.rmtree("run")',
    "cleared-first": 'run = Path("run")\nif run.exists():\n    shutil.rmtree(run)\n'
    '(run / "in").mkdir(parents=True)\n(run / "in/nml").write_text("x")\nmodel(run)',
    "cleared-blindly": 'shutil.rmtree("run", ignore_errors=True)\nos.mkdir("run")\n'
    'shutil.copy("template", "run")\nmodel("run")',
    "folder-of-outputs": 'os.mkdir(f"w{m}")\nwrite(m, f"w{m}/a")\nout.append(read(f"w{m}/a"))\n'
    'shutil.rmtree(f"w{m}")',
    "temporary": "with tempfile.TemporaryDirectory() as d:\n"
    '    write(m, f"{d}/a")\n    shutil.copy(f"{d}/a", f"c{m}")',
    "years": """run = f"run{m}"
os.mkdir(run)
for year in range(3):
    with open(f"{run}/nml", "w") as file:
        print("year", year, file=file)
        json.dump({"member": m}, file)
    if os.path.lexists(f"{run}/forcing"):
        os.remove(f"{run}/forcing")
    os.symlink(f"../forcing{year}", f"{run}/forcing")
    if not os.path.isdir(f"{run}/logs"):
        os.mkdir(f"{run}/logs")
    np.savetxt(f"{run}/table", [m, year])
    model(run)
    shutil.copy(f"{run}/restart.out", f"archive/{m}.{year}")
    os.replace(f"{run}/restart.out", f"{run}/restart.in")
os.rename(f"{run}/restart.in", f"final{m}")""",
    "append": 'write(m, f"a{m}")\nwith Path(f"a{m}").open("a") as file:\n    file.write("end")\n'
    'os.chmod(f"a{m}", 0o750)',
    "assert-exists": 'write(m, f"a{m}")\nassert os.path.exists(f"a{m}")\n'
    'assert Path(f"a{m}").is_file() \nassert os.path.getsize(f"a{m}") > 0',
    "print-and-remove": 'Path("nml").write_text(str(m))\nprint(read("nml"))\nos.remove("nml")\n'
    'print(read(f"forcing{m}"))\nPath(f"forcing{m}").write_text("used")',
    "print-and-command": 'print(read(f"forcing{m}"))\nos.system(f"rm -f forcing{m}; mkdir w{m}")',
    "returned-path": 'path = fill(m, f"d{m}")\nout.append(read(path))\nos.remove(path)',
    "commands": """os.system("rm -rf run")
subprocess.run(["mkdir", "-p", "run"], check=True)
subprocess.check_call("cp template run", shell=True)
model("run")
subprocess.run(["ln", "-sf", "../forcing0", Path("run/forcing")])
subprocess.run(["mv", "run/restart.out", "run/restart.in"], check=True)
model("run")
os.system(f"cp -r run archive/{m}")""",
    "missing-is-ignored": """import contextlib
write(m, "a")
out.append(read("a"))
for _ in range(2):
    try:
        os.remove("a")
    except FileNotFoundError:
        pass
    try:
        os.mkdir(f"w{m}")
    except FileExistsError:
        pass
    model(f"w{m}")
    with contextlib.suppress(FileNotFoundError):
        Path(f"w{m}/no-such").unlink()""",
    "mkdir-command": 'subprocess.run(["mkdir", "-p", f"w{m}/in"], check=True)\n'
    'os.system(f"cp template w{m} && ln -s ../template w{m}/link")\nmodel(f"w{m}")',
}


@pytest.mark.parametrize("name", LOOPS)
def test_loop_matches_the_oracle(name, cluster, tmp_path):
    source = with_imports(PRELUDE + textwrap.indent(LOOPS[name], "    ") + ENDING)
    assert_same(*run_with_oracle(cluster.runner, tmp_path, {SCRIPT: source}))
