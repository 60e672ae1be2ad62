"""Random programs that rename, remove, copy and write the paths that their tasks are writing.

Each line is tried on a real folder as the program is made, and kept only if it does not raise.
"""

import contextlib
import io
import random
import shutil
import tempfile
from pathlib import Path

from tests.support.cases import API

FILES = {"a": "the user's a", "d/x": "the user's x", "input": "the user's input"}
_TASKS = """
import os, shutil, subprocess, tempfile, time, zlib
from pathlib import Path
def pause(): time.sleep(float(os.environ.get("PAUSE", 0)))
def show(path):
    path = Path(path)
    if path.is_symlink():
        return os.readlink(path)
    if path.is_dir():
        return {each.name: show(each) for each in sorted(path.iterdir())}
    return path.read_text(), oct(path.stat().st_mode)
@task
def write(path: WriteFile, n):
    pause()
    Path(path).write_text(f"written {n}")
@task
def update(path: ReadWriteFile, n):
    pause()
    Path(path).write_text(f"{Path(path).read_text()} updated {n}")
@task
def model(folder: ReadWriteDir, name, n):
    pause()
    Path(folder, name).write_text(f"model {n} {zlib.crc32(repr(show(folder)).encode())}")
@task
def look(path: ReadFile): return show(path)
@task
def survey(folder: ReadDir): return show(folder)
def put(path, mode, text):
    with open(path, mode) as file:
        file.write(text)
"""
_FILES = ["a", "b", "c", "d/x", "d/y", "e/x", "e/y", "d/s/x"]
_FOLDERS = ["d", "e", "d/s", "g"]
_LINES = [
    *["write({f}, {n})", "update({f}, {n})", "model({d}, 'x', {n})", "model({d}, 'y', {n})"] * 2,
    "print({n}, look({f}))",
    "print({n}, survey({d}))",
    "os.rename({f}, {g})",
    "Path({f}).replace({g})",
    "os.rename({d}, {e})",
    "print(shutil.move({f}, {p}))",
    "os.remove({f})",
    "Path({f}).unlink(missing_ok=True)",
    "if os.path.exists({f}): os.remove({f})",
    "if os.path.isfile({f}): shutil.copy({f}, {g})",
    "shutil.rmtree({d})",
    "shutil.rmtree({p}, ignore_errors=True)",
    "if Path({d}).is_dir(): shutil.rmtree({d})",
    "os.rmdir({d})",
    "os.mkdir({d})",
    "os.makedirs({d}, exist_ok=True)",
    "if not os.path.exists({d}): os.makedirs({d})",
    "print(shutil.copy({f}, {p}))",
    "shutil.copy('input', {p})",
    "shutil.copyfile({f}, {g})",
    "shutil.copytree({d}, {e})",
    "Path({f}).write_text('text {n}')",
    "put({f}, 'w', 'put {n}')",
    "put({f}, 'a', ' added {n}')",
    "os.chmod({f}, 0o750)",
    "assert os.path.exists({p})",
    "print({n}, os.path.isdir({p}), Path({f}).exists())",
    "subprocess.run(['mkdir', '-p', {d}], check=True, stderr=subprocess.DEVNULL)",
    "subprocess.run(['cp', {f}, {p}], check=True, stderr=subprocess.DEVNULL)",
    "subprocess.check_call(['mv', {f}, {p}], stderr=subprocess.DEVNULL)",
    "os.system('rm -rf ' + {p})",
    "subprocess.run(['cp', '-r', {d}, {e}], stderr=subprocess.DEVNULL)",
    "subprocess.call(['mv', {p}, {e}], stderr=subprocess.DEVNULL)",
]
_START = ["update('a', 0)", "write('b', 0)", "write('c', 0)", "model('d', 'x', 0)"]
_START += ["shutil.copytree('d', 'e')", "shutil.copytree('d', 'g')"]
_WAITING = ["print(show({p}))", "sync({p})", "barrier()"]


def path_program(seed, length=60, fails=False, pending=False):
    """If it `fails`, one line raises, and those after it are tasks and what the script prints.

    If `pending`, every path is a task's from the start, and no line waits or starts a program.
    """
    rng, lines, space = random.Random(seed), [], {"task": lambda function: function}
    space |= dict.fromkeys(("ReadFile", "WriteFile", "ReadWriteFile", "ReadDir", "ReadWriteDir"))
    space |= {"sync": id, "barrier": list}
    exec(_TASKS, space)
    with tempfile.TemporaryDirectory() as top:
        state = Path(top, "state")
        for name, text in FILES.items():
            (state / name).parent.mkdir(parents=True, exist_ok=True)
            (state / name).write_text(text)
        for line in _START if pending else ():
            assert _error_of(line, state, space) is None
            lines.append(line)
        while len(lines) < length:
            choices = _LINES[:-6] if pending else _WAITING if rng.random() < 0.03 else _LINES
            line = _draw(rng, choices, len(lines))
            if _error_of(line, state, space) is None:
                lines.append(line)
        while fails:
            line = _draw(rng, _LINES[10:-6], len(lines))
            if isinstance(_error_of(line, state, space, keep=False), OSError | AssertionError):
                lines += [line, *(_draw(rng, _LINES[:10], length + n) for n in range(1, 10))]
                break
    return API + _TASKS + "\n".join(lines) + "\n"


def _draw(rng, lines, number):
    f, g, d, e = (rng.choice(names) for names in (_FILES, _FILES, _FOLDERS, _FOLDERS))
    names = {"f": f, "g": g, "d": d, "e": e, "p": rng.choice(_FILES + _FOLDERS)}
    line = rng.choice(lines)
    if ("copytree" in line or "-r'" in line) and f"{e}/".startswith(f"{d}/"):
        return _draw(rng, lines, number)
    return line.format(n=number, **{key: repr(name) for key, name in names.items()})


def _error_of(line, state, space, keep=True):
    trial = shutil.copytree(state, state.with_name("trial"))
    try:
        with contextlib.chdir(trial), contextlib.redirect_stdout(io.StringIO()):
            exec(line, space)
    except Exception as error:
        shutil.rmtree(trial)
        return error
    shutil.rmtree(state if keep else trial)
    if keep:
        trial.rename(state)
    return None
