"""A large input is the store's own file, for all the tasks that only read it."""

import pytest

from tests.support.scripts import assert_same, run_with_oracle, write_files

START = """
    import fcntl, hashlib, mmap, os, random, subprocess, sys, tessel
    from pathlib import Path
    from tessel import ReadFile, WriteFile

    @tessel.task(timeout=100)
    def make(path: WriteFile):
        Path(path).write_bytes(random.Random(1).randbytes(9_000_000))
        os.chmod(path, 0o750)

    @tessel.task(timeout=100)
    def read(path: ReadFile):
        status = os.stat(path)
        return hashlib.md5(Path(path).read_bytes()).hexdigest(), status.st_mode, status.st_ino

    make("big")
"""

WRITES = {
    "in place": "open(path, 'r+b', 0).write(b'x')",
    "anew": "open(path, 'wb').close()",
    "at the end": "open(path, 'ab', 0).write(b'x')",
    "mapped": "f = open(path, 'r+b'); mmap.mmap(f.fileno(), 0)[:1] = b'x'",
    "mode": "os.fchmod(os.open(path, os.O_RDONLY), 0o600)",
    "renamed": "os.rename(path, 'other'); open('other', 'r+b', 0).write(b'x'); os.remove('other')",
    "linked": "os.link(path, 'other'); open('other', 'r+b', 0).write(b'x'); os.remove('other')",
    "child": "subprocess.run(f'echo x | dd of={path} conv=notrunc status=none', shell=True)",
}


def test_all_slots_read_the_stores_file_and_none_can_change_it(cluster, tmp_path):
    script = f"""{START}
    @tessel.task(timeout=100)
    def misuse(path: ReadFile, how):
        exec(how, dict(path=path, mmap=mmap, os=os, subprocess=subprocess))

    def stored():
        files = Path(sys.argv[1]).glob("data/*/packs-1/*/*.[0-9]*")
        return {{s.st_ino: s.st_mtime_ns for s in map(os.stat, files) if s.st_size == 9_000_000}}

    first = tessel.sync([read("big") for _ in range(12)])
    before = stored()
    assert {{inode for _, _, inode in first}} <= before.keys()
    for how in {list(WRITES.values())}:
        try:
            tessel.sync(misuse("big", how))
        except Exception as error:
            assert "a ReadFile; declare it as ReadWriteFile" in str(error), error
        else:
            sys.exit(f"not caught: {{how}}")
    assert before.items() <= stored().items()
    last = tessel.sync([read("big") for _ in range(12)])
    assert {{each[:2] for each in last}} == {{first[0][:2]}}
    print('intact')
    """
    write_files(tmp_path, {"script.py": script})
    outcome = cluster.runner.run(tmp_path, args=[cluster.folder])
    assert outcome.stdout == "intact\n", str(outcome)


@pytest.mark.parametrize("source", ["task", "script"])
def test_tools_do_not_notice_the_link(cluster, tmp_path, source):
    script = f"""{START}
    if {source == "script"}:
        os.remove("big")
        Path("big").write_bytes(random.Random(2).randbytes(9_000_000))
        os.chmod("big", 0o644)

    @tessel.task(timeout=100)
    def use(path: ReadFile, twin: ReadFile, out: WriteFile, command):
        assert not os.path.samefile(path, twin)
        with open(path, "r+b") as file:  # As HDF5 and Fortran do.
            if command == "lock":
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                command = "head -c 9 big > $0"
            subprocess.run(["sh", "-ec", command, out], check=True)

    subprocess.run(["cp", "-p", "big", "twin"])
    commands = ["gzip -1nk big; mv big.gz $0", "cp -a big $0", "tar -c big | wc -c > $0"]
    for number, command in enumerate([*commands, "lock", "lock", "lock"]):
        use("big", "twin", f"out{{number}}", command)
    print(tessel.sync(read("big"))[:2])
    """
    assert_same(*run_with_oracle(cluster.runner, tmp_path, {"script.py": script}))
