"""A large ReadDir is watched, and not walked for each call."""

from tests.support.scripts import assert_same, run_with_oracle, write_files

START = """
    import mmap, os, shutil, subprocess, sys, time, tessel
    from pathlib import Path
    from tessel import ReadDir

    @tessel.task
    def read(folder: ReadDir, name):
        path = Path(folder, name)
        return path.read_text() if path.exists() else None

    def settle():
        read("top/store", "0")
        time.sleep(0.1)  # From now on the files' times can be trusted.
        return [read("top/store", "0") for _ in range(6)]

    os.makedirs("top/store/inner")
    for number in range(300):
        Path("top/store", str(number)).write_text("old")
    Path("top/store/inner/a").write_text("old")
"""


def test_calls_see_every_change(cluster, tmp_path):
    script = f"""{START}
    def in_mapping():
        with open("top/store/3", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"new"

    def swap_above():
        shutil.copytree("top", "other"), Path("other/store/4").write_text("new")
        os.rename("top", "former"), os.rename("other", "top")

    held = open("top/store/5", "r+b", 0)
    for name, change in {{
        "5": lambda: held.write(b"new") and held.close(),
        "1": lambda: Path("top/store/1").write_text("new"),
        "2": lambda: os.remove("top/store/2"),
        "inner/a": lambda: subprocess.run("printf new > top/store/inner/a", shell=True),
        "moved/a": lambda: os.rename("top/store/inner", "top/store/moved"),
        "4": swap_above,
        "3": in_mapping,
        "6": lambda: os.link("top/store/6", "link") or Path("link").write_text("new"),
    }}.items():
        settle()
        change()
        print(name, read("top/store", name))
    """
    assert_same(*run_with_oracle(cluster.runner, tmp_path, {"script.py": script}))


def test_calls_do_not_walk_the_folder(cluster, tmp_path):
    script = f"""{START}
    import cProfile, pstats
    settle()
    with cProfile.Profile() as profile:
        found = [read("top/store", "7") for _ in range(1000)]
    calls = pstats.Stats(profile).get_stats_profile().func_profiles
    print(calls["walk"].ncalls if "walk" in calls else 0)
    """
    write_files(tmp_path, {"script.py": script})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.status == 0, str(outcome)
    assert int(outcome.stdout) < 500


def test_a_change_that_no_watch_hears_is_never_silent(cluster, tmp_path):
    script = f"""{START}
    settle()
    import ctypes
    ctypes.CDLL(None).link(b"top/store/1", b"link")
    Path("link").write_text("new")
    found = [read("top/store", "1") for _ in range(3)]
    tessel.barrier()
    print(*tessel.sync(found))
    """
    write_files(tmp_path, {"script.py": script})
    outcome = cluster.runner.run(tmp_path)
    if outcome.status:
        assert "top/store/1 was changed" in outcome.stderr and not outcome.stdout, str(outcome)
    else:
        assert outcome.stdout == "new new new\n"


def test_a_task_that_changes_a_watched_input_is_caught(cluster, tmp_path):
    script = f"""{START}
    @tessel.task
    def misuse(folder: ReadDir):
        Path(folder, "inner/a").write_text("bad")

    for _ in range(3):
        tessel.sync(settle())
        try:
            tessel.sync(misuse("top/store"))
        except Exception as error:
            print("ReadWriteDir" in str(error), *{{tessel.sync(read("top/store", "inner/a"))}})
    """
    write_files(tmp_path, {"script.py": script})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.stdout == "True old\n" * 3, str(outcome)
