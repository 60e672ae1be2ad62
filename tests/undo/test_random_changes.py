"""Any changes at all go back: to the start, forwards again, and to any call."""

import random

import pytest

from tests.undo.changes import change_at_random

SCRIPT = """
import sys
sys.path.insert(0, {root!r})
from tests.undo.changes import change_at_random
from tests.undo.harness import snapshot
"""
ROOT = __file__.rsplit("/", 3)[0]


def prepare(project, seed, body):
    (project / "d").mkdir()
    change_at_random(project / "d", random.Random(seed), 60, may_link=False)
    project.write(
        SCRIPT.format(root=ROOT) + f"import random\nchance = random.Random({-seed})\n{body}"
    )


@pytest.mark.parametrize("seed", range(1, 13))
def test_a_resume_finds_what_the_job_began_with(project, seed):
    prepare(
        project,
        seed,
        "print(ascii(snapshot('d', times=True)), flush=True)\n"
        "change_at_random(Path('d'), chance, 80)\n",
    )
    first = project.stop().stdout
    left = project.files()
    assert project.stop().stdout == first
    assert project.run().stdout == first
    assert project.files() == left
    assert project.is_tidy()


@pytest.mark.parametrize("seed", range(21, 27))
def test_an_undo_can_be_reversed(project, seed):
    prepare(
        project,
        seed,
        "if not run.is_resumed: change_at_random(Path('d'), chance, 80, may_link=False)\n",
    )
    began = project.files(times=True)
    project.stop()
    left = project.files(times=True)
    project.stop()
    assert project.files(times=True) == began != left
    project.run("--keep")
    assert project.files(times=True) == left


@pytest.mark.parametrize("seed", range(31, 43))
def test_a_live_run_goes_back_to_any_call(project, seed):
    prepare(
        project,
        seed,
        """
def contents():
    return {name: (*each[:3], each[3][0] if type(each[3]) is tuple else each[3])
            for name, each in snapshot('d').items()}
print(ascii(snapshot('d', times=True)))
states = {}
for mark in range(1, 9):
    run.mark(mark)
    states[mark] = contents()
    change_at_random(Path('d'), chance, 10)
    if mark == 4:
        run.release(2)
for mark in sorted(chance.sample(range(2, 9), 2), reverse=True):
    run.undo_to(mark)
    now = contents()
    assert not [name for name in {*now, *states[mark]} if now.get(name) != states[mark].get(name)]
sys.stdout.flush()
""",
    )
    first = project.stop().stdout
    assert project.run().stdout == first


def test_calls_that_cannot_fail_any_more_take_no_room(project):
    project.write(
        """
        for mark in range(1, 2001):
            run.mark(mark)
            Path("parameters").write_text(str(mark))
            run.release(mark - 3)
        print(len(os.listdir(run.log_folder + "/items")))
        print(os.stat(run.log_folder + "/steps").st_blocks * 512)
        print(os.stat(run.log_folder + "/steps").st_size)
        run.undo_to(1998)
        """
    )
    images, used, size = map(int, project.run().stdout.split())
    assert images <= 4 and used < size / 2
    assert project.read("parameters") == "1997"


@pytest.mark.parametrize("then", ["", "open('input', 'a').write('+')", "os.remove('input')"])
def test_a_removed_file_comes_back_with_one_link(project, then):
    project.write(
        f"""
        print(Path("input").read_text(), flush=True)
        run.mark(1)
        os.remove("input")
        run.undo_to(1)
        print(os.stat("input").st_nlink, flush=True)
        {then}
        """,
        input="first",
    )
    assert project.stop().stdout == project.stop().stdout == "first\n1\n"
    if not then:
        project.write(input="mended")
        assert project.run().stdout == "mended\n1\n"
