"""Versions of a folder or a file that refer to the blocks of earlier ones."""

import os
import shutil

import pytest

from tests.support.clusters import running_cluster
from tests.support.commands import wait_until
from tests.support.scripts import ORACLE, assert_same, run_with_oracle, write_files

# A task with a timeout has a unit to itself, so each of its versions is stored.
GROWING = """
    import os, random, sys, tessel
    from tessel import ReadDir, ReadWriteDir, ReadWriteFile

    @tessel.task(timeout=100)
    def add(run: ReadWriteDir, log: ReadWriteFile, step):
        with open(f"{run}/{step}", "wb") as file:
            file.write(random.Random(step).randbytes(1_100_000))
        with open(log, "ab") as file:
            file.write(random.Random(-step).randbytes(900_000))
        return step

    os.makedirs("run", exist_ok=True)
    open("log", "w").close()
    last = int(os.read(0, 10) or 99)
    for step in range(1, 13):
        done = add("run", "log", step)
        if step == last:
            tessel.sync(done)
            os.kill(os.getpid(), 9)
"""

EDITS = """
    import hashlib, mmap, os, random, shutil, sys, tessel
    from pathlib import Path
    from tessel import ReadDir, ReadWriteDir, ReadWriteFile

    def files_in(run):
        return sorted(path for path in Path(run).rglob("*") if path.is_file())

    def edit(run, seed):
        draw = random.Random(seed)
        old, other = draw.sample(files_in(run), 2)
        new, before = Path(run, f"new{seed}"), old.stat()
        match draw.randrange(11):
            case 0:
                new.write_bytes(draw.randbytes(draw.choice([0, 10, 700_000])))
            case 1:
                with old.open("ab") as file:
                    file.write(draw.randbytes(300_000))
            case 2:  # Nothing in its status shows this.
                with old.open("r+b") as file:
                    file.write(draw.randbytes(min(8, before.st_size)))
                os.utime(old, ns=(before.st_atime_ns, before.st_mtime_ns))
            case 3 if before.st_size:
                with old.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
                    mapping[-1] = seed % 256
            case 4:
                old.rename(new), other.rename(old), new.rename(other)
            case 5:
                old.unlink()
            case 6:
                new.mkdir(), old.rename(new / "moved"), shutil.copy(other, new / "copy")
            case 7 if old.parent != Path(run):
                old.parent.rename(new)
            case 8:
                old.chmod(0o700), os.truncate(other, other.stat().st_size // 2)
            case 9:  # Another folder takes its place.
                shutil.copytree(run, "aside"), shutil.rmtree(run), os.rename("aside", run)
                old.write_bytes(bytes(before.st_size))
            case 10:
                os.link(old, new), new.write_bytes(draw.randbytes(before.st_size)), new.unlink()

    @tessel.task
    def fused(run: ReadWriteDir, seed):
        edit(run, seed)

    @tessel.task(timeout=100)
    def alone(run: ReadWriteDir, seed):
        edit(run, seed)

    @tessel.task
    def look(run: ReadDir):
        found = [(str(p), p.stat().st_mode, p.read_bytes()) for p in files_in(run)]
        return hashlib.md5(b"".join(b"%a%d%s" % (a, b, c) for a, b, c in found)).hexdigest()

    draw, run = random.Random(sys.argv[1]), "run"
    os.makedirs("run/inner")
    for number in range(40):
        size = draw.choice([100, 100, 400_000])
        Path(run, "inner" * (number % 2), str(number)).write_bytes(draw.randbytes(size))
    seen = []
    for step in range(80):
        (alone if draw.random() < 0.3 else fused)(run, draw.randrange(10**9))
        match draw.randrange(12):
            case 0 | 1 | 2:
                seen.append(look(run))
            case 3:
                with open(f"{run}/namelist", "w") as file:
                    file.write(f"{step:4}")
            case 4:
                os.rename(run, run := f"run{step}")
            case 5 if step % 4 == 0:
                tessel.sync(run)
    print(*tessel.sync(seen), sep="\\n")
"""

# Its folder is large enough to be stored in portions. Two files are equal, and some have no bytes.
PORTIONS = """
    import hashlib, os, random, sys, tessel
    from pathlib import Path
    from tessel import ReadDir, ReadFile, ReadWriteDir, ReadWriteFile, WriteDir

    SIZES = {"a": 5, "a.b/c": 0, "a0": 9, "b/a": 2, "b/c/d": 0.001, "b/c/e": 3, "b/f": 0, "c": 9}
    SIZES |= {"d": 0.3, "e": 0.3, "\\udcff": 6}

    @tessel.task(timeout=100)
    def fill(run: WriteDir):
        for name, size in SIZES.items():
            Path(run, name).parent.mkdir(parents=True, exist_ok=True)
            Path(run, name).write_bytes(random.Random(size).randbytes(int(size * 10**6)))

    @tessel.task(timeout=100)
    def read(path: ReadFile):
        return hashlib.sha256(Path(path).read_bytes()).hexdigest()

    @tessel.task(timeout=100)
    def read_all(folder: ReadDir):
        return [read(path) for path in sorted(Path(folder).rglob("*")) if path.is_file()]

    @tessel.task(timeout=100)
    def read_both(path: ReadFile, folder: ReadDir):
        return read(path), read_all(folder)

    @tessel.task(timeout=100)
    def add(run: ReadWriteDir, log: ReadWriteFile):
        Path(run, "new").write_text("new")
        with open(log, "a") as file:
            file.write("more")

    if sys.argv[1] == "one":
        fill(run := tessel.scratch("run"))
        print(tessel.sync([read(run / "b/a") for _ in range(8)]))
    else:
        fill(run := Path("run"))
        found = [read(run / name) for name in SIZES]
        found += [read_all(run / name) for name in ("a.b", "b", "b/c", "")]
        found.append(read_both(run / "c", run / "b"))
        add(run, run / "b/c/e")
        print(tessel.sync([*found, read_all(run), read(run / "a")]))
"""


def sent_bytes(cluster):
    return sum(node["sent_bytes"] for node in cluster.status()["nodes"])


@pytest.mark.parametrize("seed", range(int(os.environ.get("TESSEL_TEST_SEEDS", 3))))
def test_any_edits_of_a_folder_give_the_sequential_files(cluster, tmp_path, seed):
    script = {"script.py": EDITS}
    assert_same(*run_with_oracle(cluster.runner, tmp_path, script, args=[str(seed)]))


def test_a_step_sends_what_it_adds(tmp_path):
    with running_cluster(tmp_path / "cluster", nodes=2, slots=1) as cluster:
        assert_same(*run_with_oracle(cluster.runner, tmp_path, {"script.py": GROWING}))
        made = 12 * 2_000_000
        wait_until(lambda: sent_bytes(cluster) >= made, "the nodes' figures")
        assert sent_bytes(cluster) < 2.3 * made


@pytest.mark.parametrize("loss", ["nothing", "one disk", "one base"])
def test_a_resume_finds_the_bases_or_makes_them_again(tmp_path, loss):
    for folder in "expected", "work":
        write_files(tmp_path / folder, {"script.py": GROWING})
    expected = ORACLE.run(tmp_path / "expected")
    with running_cluster(tmp_path / "cluster", nodes=3, slots=1) as cluster:
        assert cluster.runner.run(tmp_path / "work", stdin="8").status == -9
        cluster.down()
        large = list(cluster.folder.glob("data/*/packs-1/*/*.[0-9]*"))
        if loss == "one disk":
            shutil.rmtree(large[0].parents[1])
        elif loss == "one base":
            lost = next(path.name for path in large if path.stat().st_size == 1_100_000)
            for path in (path for path in large if path.name == lost):
                path.unlink()
        cluster.up()
        resumed = cluster.runner.run(tmp_path / "work")
        assert_same(expected, resumed)
        assert resumed.report["skipped"] == 8
        assert ("runs again" in resumed.stderr) == (loss == "one base")


def test_any_path_of_a_large_folder_can_be_read(cluster, tmp_path):
    assert_same(*run_with_oracle(cluster.runner, tmp_path, {"script.py": PORTIONS}, args=["all"]))


def test_a_reader_of_one_file_of_a_large_folder_fetches_only_that(tmp_path):
    with running_cluster(tmp_path / "cluster", nodes=4, slots=1) as cluster:
        script = {"script.py": PORTIONS}
        assert_same(*run_with_oracle(cluster.runner, tmp_path, script, args=["one"]))
        wait_until(lambda: sent_bytes(cluster) >= 34_000_000, "the nodes' figures")
        assert sent_bytes(cluster) < 60_000_000  # Its second copy takes 35 MB.
