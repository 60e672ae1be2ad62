"""`tessel how`."""

import os

import pytest
from rocrate.rocrate import ROCrate

STUDY = """
    import os, shutil, subprocess
    from pathlib import Path
    import numpy as np, tessel
    from tessel import Accumulate, ReadFile, ReadWrite, WriteFile, task
    from physics import grow

    @task
    def spin_up(member, forcing: ReadFile):
        return np.full(2, member + float(Path(forcing).read_text()))

    @task
    def step(state: ReadWrite, year, history: WriteFile):
        grow(state)
        np.savetxt(history, state)

    @task
    def add(total: Accumulate[np.ndarray], history: ReadFile):
        total += np.loadtxt(history)

    @task
    def save(values, out: WriteFile):
        np.savetxt(out, values)

    os.makedirs("out", exist_ok=True)
    total, years = np.zeros(2), int(Path("years").read_text())
    for member in range(3):
        state = spin_up(member, f"forcing{member}")
        for year in range(years):
            step(state, year, history := tessel.scratch("history"))
            add(total, history)
        save(state, "draft")
        shutil.move("draft", f"out/member{member}")
    save(total, "mean")
    Path("report").write_text(str(tessel.sync(total)))
    subprocess.run("echo done > note", shell=True)
    assert not os.path.exists("stop")
"""
FILES = {f"forcing{n}": str(n) for n in range(3)}
FILES |= {"years": "5", "physics.py": "def grow(state):\n    state *= 2\n"}


def counts(story):
    return {step["task"]: step["count"] for step in story["steps"]}


def names(paths):
    return [path.rpartition("/")[2] for path in paths]


def test_a_file_has_its_own_calls_and_inputs_though_a_resume_skipped_them(laptop):
    laptop.write(STUDY, FILES | {"stop": ""})
    laptop.run(status=1)
    assert "note was written by the script or its programs." in laptop.ask("how", "note")
    (laptop.folder / "stop").unlink()
    assert laptop.run().report["executed"] == 0
    story = laptop.json("how", "out/member1", "--all")
    assert counts(story) == {"save": 1, "step": 5, "spin_up": 1}
    assert story["steps"][1]["calls"][:2] == [
        "step(state=<from spin_up, script.py:27>, year=0, history=scratch('history'))",
        "step(state=<from step, script.py:29>, year=1, history=scratch('history'))",
    ]
    assert story["steps"][2]["calls"] == ["spin_up(member=1, forcing='forcing1')"]
    assert names(story["inputs"]) == ["forcing1"] and "years" in names(story["other_inputs"])
    assert names(story["code"]) == ["script.py", "physics.py"] and story["packages"]["numpy"]
    assert story["run"] == 2 and story["is_whole"]
    assert not (story["is_changed"] or story["by_script"])
    assert counts(laptop.json("how", "mean")) == {"save": 1, "add": 15, "step": 15, "spin_up": 3}
    assert counts(laptop.json("how", "out")) == {"save": 3, "step": 15, "spin_up": 3}
    assert "report was written by script.py:34." in laptop.ask("how", "report")
    assert "since" not in laptop.ask("how", "mean")
    assert "no run in" in laptop.refusal("how", "years")
    assert "nothing at absent" in laptop.refusal("how", "absent")

    for name in "mean", "report", "forcing2":
        (laptop.folder / name).write_text("7")
    laptop.edit("2", "3", "physics.py")
    text = laptop.ask("how", "mean")
    assert "mean has changed since" in text and "forcing1\n  forcing2 (changed since)" in text
    assert "script.py\n  physics.py (edited since" in text
    assert "no crate is written" in laptop.refusal("how", "report", "--crate", "crate")


def test_files_that_calls_do_not_declare_are_followed(desk):
    desk.write(
        """
        import os, tessel
        from pathlib import Path

        @tessel.task
        def declared(text, out: tessel.WriteDir):
            os.makedirs(out, exist_ok=True)
            Path(out, "table").write_text(text)

        @tessel.task
        def copy(source, target, mode):
            with open(target, mode) as file:
                file.write(Path(source).read_text())

        @tessel.task
        def finish(source: tessel.ReadFile, out: tessel.WriteFile):
            Path(out).write_text(Path(source).read_text())

        declared("old", "run"), declared("new", "run")
        Path("namelist").write_text("n")
        copy("unused", "rows", "w"), copy("run/table", "rows", "w")
        copy("namelist", "rows", "a"), copy("archive", "rows", "a"), copy("unused", "other", "w")
        tessel.barrier()
        finish("rows", "result"), declared("later", "run")
        """,
        {"archive": "a", "unused": "u"},
    )
    assert desk.run().files["result"][1] == b"newna"
    story = desk.json("how", "result")
    assert [call for step in reversed(story["steps"]) for call in step["calls"]] == [
        "declared(text='new', out='run')",
        "copy(source='run/table', target='rows', mode='w')",
        "copy(source='namelist', target='rows', mode='a')",
        "copy(source='archive', target='rows', mode='a')",
        "finish(source='rows', out='result')",
    ]
    assert names(story["inputs"]) == ["archive", "namelist"]
    assert "namelist (written by script.py:19)" in desk.ask("how", "rows")
    text = desk.ask("how", "run/table")
    assert "is part of run," in text and "text='later'" in text


@pytest.mark.parametrize("name", ["crate", "crate.zip"])
def test_the_formats_own_library_reads_the_crate(desk, name):
    desk.write(STUDY, FILES)
    desk.run()
    desk.edit("2", "3", "physics.py")
    desk.ask("how", "out/member2", "--crate", name)
    crate = ROCrate(desk.folder / name)
    run, *steps = crate.root_dataset["mentions"]
    assert run["result"].source.read_text() == (desk.folder / "out/member2").read_text()
    assert crate.get("code/physics.py").source.read_text() == FILES["physics.py"]
    read = [each.id for each in run["object"] if each["description"] == "Read by the calls"]
    assert read == [(desk.folder / "forcing2").as_uri()]
    assert steps[0]["description"] == "spin_up(member=2, forcing='forcing2')"
    assert steps[1]["description"].count("step(") == 5
    assert steps[1]["instrument"].id == "code/script.py"
    assert "exists" in desk.refusal("how", "out", "--crate", name)
    assert "elsewhere" in desk.refusal("how", "out", "--crate", f"out/{name}")


def test_a_long_chain_is_followed_across_blocks_and_a_lost_block_is_owned_up_to(desk):
    desk.write("""
        import pathlib, tessel

        @tessel.task
        def step(value):
            return value + 1

        @tessel.task
        def save(value, out: tessel.WriteFile):
            pathlib.Path(out).write_text(str(value))

        ours = theirs = 0
        for _ in range(20_000):
            ours = step(ours)
            theirs = step(theirs)
        save(ours, "out")
    """)
    desk.run()
    story = desk.json("how", "out")
    assert counts(story) == {"save": 1, "step": 20_000} and story["is_whole"]
    [calls] = desk.home.glob("logbooks-1/*/*.calls")
    assert calls.stat().st_size < 20 * 40_000
    calls.write_bytes(calls.read_bytes()[:-1])
    assert "lacks some" in desk.ask("how", "out")


def test_a_file_that_an_older_one_has_replaced_is_marked(laptop):
    source = """
        import tessel
        from pathlib import Path

        @tessel.task
        def model(forcing: tessel.ReadFile, archive: tessel.WriteDir):
            archive.mkdir()
            for path in archive / "year", Path("undeclared"):
                path.write_text(forcing.read_text())

        model(Path("forcing"), Path("archive"))
    """
    laptop.write(source, {"forcing": "wet", "undeclared": "old"})
    laptop.run()
    assert "since" not in laptop.ask("how", "archive/year") + laptop.ask("how", "undeclared")
    for name in "archive/year", "undeclared", "forcing":
        (laptop.folder / name).write_text("of another study")
        os.utime(laptop.folder / name, (0, 0))
    assert "undeclared may have been replaced" in laptop.ask("how", "undeclared")
    text = laptop.ask("how", "archive/year")
    assert "year may have been replaced" in text and "forcing (may have been replaced" in text
    assert "no crate is written" in laptop.refusal("how", "archive", "--crate", "crate")
