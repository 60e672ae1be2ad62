"""Earlier releases, built from this repository's history, and an installation that switches."""

import compileall
import fcntl
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import venv
from pathlib import Path

import pytest

import tessel
from tests.support.scripts import Runner

COMMITS = {"0.1.0": "1425837", "0.2.0": "97f382e", "0.3.0": "36cc141", "0.3.1": "addd2ff"}
COMMITS |= {"0.3.2": "ab8a4c4", "0.4.0": "fa0f830b"}
#: Released between 0.4.0 and 0.5.0, with no number of its own. Its results need no question.
UNNUMBERED = "c57ca8d3"
#: For a run that resumes a job of an earlier release.
TAKE, REDO = ({"TESSEL_OLD_RESULTS": choice} for choice in ("take", "redo"))
CURRENT = Path(tessel.__file__).parents[1]
_CHECKOUT = Path(__file__).parents[2]
_BUILT = _CHECKOUT / "build/releases" / sysconfig.get_config_var("SOABI")
#: Before 0.3.0 a call waits if the collector happens to start while it is encoded. The
#: next call then has other arguments, which no later run can match, not even one of that release.
_COLLECT_ONLY_WHEN_ASKED = "import gc; gc.set_threshold(0)\n"


def since(first):
    """Run a test with each release from this one on as its fixture `earlier`."""
    releases = [release for release in COMMITS if release >= first]
    return pytest.mark.parametrize("earlier", releases, indirect=True)


def build_release(release, folder):
    """Put a release's package into `folder`, compiled for this Python. Return what to import."""
    built = _BUILT / COMMITS.get(release, release)
    _BUILT.mkdir(parents=True, exist_ok=True)
    with built.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not built.exists():
            with tempfile.TemporaryDirectory(dir=_BUILT) as draft:
                _build(release, draft).rename(built)
    return shutil.copytree(built, Path(folder, "src"))


def _build(release, folder):
    git, commit = ["git", "-C", _CHECKOUT], COMMITS.get(release, release)
    if not shutil.which("git") or subprocess.call([*git, "cat-file", "-e", commit]):
        pytest.skip(f"needs git and a full clone, to build release {release} from commit {commit}")
    archive = subprocess.check_output([*git, "archive", commit, "src"])
    subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
    source = Path(folder, "src")
    preloaded = sorted([*source.glob("tessel/preload/*.c"), *source.glob("tessel/intercept/*.c")])
    for file in set(source.rglob("*.c")).difference(preloaded):
        _compile(file, file)
    if preloaded:
        options = ["-fno-delete-null-pointer-checks", "-Wl,-Bsymbolic", "-Wl,-z,now"]
        options += [f"-Wl,--version-script={file}" for file in source.rglob("versions.h")]
        _compile(source / "tessel/_view", "-O2", *options, *preloaded, "-ldl", "-lpthread")
    compileall.compile_dir(source, quiet=1)
    return source


def _compile(name, *arguments):
    module = name.with_suffix(sysconfig.get_config_var("EXT_SUFFIX"))
    headers = sysconfig.get_path("include")
    subprocess.check_call(["cc", "-shared", "-fPIC", "-w", "-I", headers, *arguments, "-o", module])


class Installation:
    """An environment with this one's libraries, whose Tessel is replaced as in an upgrade."""

    def __init__(self, folder):
        venv.create(folder, symlinks=True)
        self.runner = Runner((str(Path(folder, "bin/python")),))
        self._links = Path(folder, "lib/python{}.{}/site-packages/a.pth".format(*sys.version_info))

    def install(self, source):
        at_start = "" if source == CURRENT else _COLLECT_ONLY_WHEN_ASKED
        self._links.write_text(f"{source}\n{sysconfig.get_path('purelib')}\n{at_start}")
