"""A resumed run finds its inputs as the job first found them, or stops and changes nothing."""

import os
import shutil
import subprocess

import pytest

from tests.files.test_second_runs import AFTER_MODEL, BEFORE, Study
from tests.support.scripts import write_files
from tests.support.stores import stores_of

TASKS = """
@task
def convert(raw: ReadFile, out: WriteFile):
    Path(out).write_text(Path(raw).read_text().upper())

@task
def advance(old: ReadFile, new: WriteFile):
    Path(new).write_text(Path(old).read_text() + "+")

@task
def save(text, out: WriteFile):
    os.makedirs(os.path.dirname(out) or ".", exist_ok=True)
    Path(out).write_text(text.upper())

@task
def join(folder: ReadDir):
    return " ".join(path.read_text() for path in sorted(Path(folder).iterdir()))

"""
RAW = {"in/a": "one", "in/b": "two"}
EACH = 'for name in "ab":\n    raw = f"in/{name}"\n    '
CONSUMERS = {
    "removed": EACH + "convert(raw, name); os.remove(raw)",
    "moved-over": EACH + 'shutil.move(raw, "input"); convert("input", name)',
    "listed": 'for raw in sorted(glob.glob("in/*")):\n'
    '    shutil.move(raw, "input"); convert("input", raw[-1])',
    "read-by-the-script": EACH + "text = open(raw).read(); os.remove(raw); save(text, name)",
    "filed": EACH + 'convert(raw, name); shutil.move(raw, "m")',
    "folder": EACH + 'convert(raw, name)\nos.rename("in", "done"); os.mkdir("in")',
}


@pytest.fixture
def study(cluster, tmp_path):
    return Study(cluster.runner, tmp_path)


@pytest.mark.parametrize("way", CONSUMERS)
def test_inputs_that_the_script_uses_up_are_there_for_each_resume(way, study):
    write_files(study.work, RAW)
    study.fail(lines := TASKS + CONSUMERS[way])
    study.fail(lines)
    for name in "ab":
        (study.work / name).unlink()
    study.run(lines)
    assert study.files().items() >= {"a": "ONE", "b": "TWO"}.items()
    assert {"one", "two"}.isdisjoint(study.files().get(raw) for raw in RAW)


def test_large_inputs_that_were_removed_before_their_outputs_were_there_come_back(study):
    for raw, text in RAW.items():
        write_files(study.work, {f"{raw}/data": text})
        os.truncate(study.work / raw / "data", 2**28 + 1)
    lines = """
for name in "ab":
    os.rename(f"in/{name}", "input")
    save(open("input/data").read(3), name)
    shutil.rmtree("input")
"""
    study.run(TASKS + lines + "os._exit(9)", status=9)
    study.run(TASKS + lines)
    assert study.files() == BEFORE | {"a": "ONE", "b": "TWO"}


RESTARTS = {
    "renamed": 'os.rename("balance", "old"); advance("old", "balance")',
    "copied-by-a-shell": 'os.system("cat bal* > old"); advance("old", "balance")',
    "read-by-a-program": 'os.system("sh -s < m/copy"); advance("old", "balance")',
    "shown-by-a-program": 'read("balance"); os.system("cat balance"); deposit("balance")',
    "new-link": 'os.symlink("balance", f"in{year}"); deposit(f"in{year}")',
    "moved": 'shutil.move("balance", "m/restart"); model("m"); shutil.move("m/restart", "balance")',
    "linked": 'shutil.copy("latest", f"{year}"); deposit(f"{year}")\n'
    '    os.remove("latest"); os.symlink(f"{year}", "latest")',
}


@pytest.mark.parametrize("way", RESTARTS)
def test_a_restart_file_that_is_handed_on_is_advanced_once(way, study):
    (study.work / "latest").symlink_to("balance")
    write_files(study.work, {"m/copy": "cat balance > old"})
    study.fail(lines := f"{TASKS}for year in range(2):\n    {RESTARTS[way]}")
    study.run(lines)
    assert (study.work / "latest").read_text() == "0++"


def test_an_edit_stays_in_a_file_that_a_program_was_given(study):
    lines = 'print(open("balance").read(), flush=True); os.system("grep -qi 0 balance")\n'
    study.run(lines + "os._exit(9)", status=9)
    write_files(study.work, {"balance": "560"})
    assert study.run(lines).stdout == "560\n"


def test_a_program_that_skips_its_done_work_keeps_it(study):
    write_files(study.work, {"rows": "", "fetch.sh": "[ -e $1 ] || { touch $1; echo $1; }"})
    lines = 'for name in "%s": os.system(f"sh fetch.sh {name} >> rows")'
    study.fail(lines % "a")
    study.run(lines % "ab")
    assert study.files()["rows"] == "a\nb\n"


@pytest.mark.parametrize("claim", ["rename", "symlink"])
def test_a_claim_stands_with_the_program_that_it_guards(claim, study):
    write_files(study.work, RAW)
    lines = f"""
for name in "ab":
    try:
        os.{claim}(f"in/{{name}}", f"m/{{name}}")
    except (FileNotFoundError, FileExistsError):
        continue
    os.system(f"printf {{name}} >> rows")"""
    study.fail(lines)
    study.run(lines)
    assert (study.work / "rows").read_text() == "ab"


CHANGES = {
    "renamed": 'write("c"); barrier(); os.rename("c", "in/c")',
    "appended": 'print("written", end="", file=open("in/c", "a"))',
    "by-a-task": 'write("in/a"); join("in")',
    "by-the-script": 'Path("in/a").write_text("written")',
    "added": 'Path("in/c").write_text("written")',
}


@pytest.mark.parametrize("how", CHANGES)
def test_a_folder_that_a_task_read_is_as_it_was(how, study):
    write_files(study.work, RAW)
    study.fail(lines := f'{TASKS}print(join("in"))\n{CHANGES[how]}')
    assert study.run(lines).stdout == "one two\n"
    assert "written" in study.files().values()


@pytest.mark.parametrize("test", ['not os.path.exists("new")', '"new" not in os.listdir()'])
def test_a_folder_that_a_task_made_does_not_make_the_script_skip_the_rest(test, study):
    lines = f'{TASKS}if {test}:\n    save("a", "new/a")\n    %s\n    save("b", "new/b")'
    study.fail(lines % "barrier(); raise NameError")
    study.run(lines % "pass")
    assert study.files() == BEFORE | {"new/a": "A", "new/b": "B"}


def test_an_input_that_the_user_deletes_stays_away(study):
    study.fail(lines := 'for path in glob.glob("bal*"): deposit(path)')
    (study.work / "balance").unlink()
    assert "--keep" in study.run(lines, status=1).stderr
    study.run(lines, "--keep", "balance", "--quiet")
    assert (study.files(), study.saved()) == ({"m/restart": "0"}, ["balance=0"])


@pytest.mark.parametrize("command", ["chmod -R g+w m", "touch m/*"])
def test_new_modes_or_times_in_a_folder_do_not_repeat_its_update(command, study):
    study.fail('model("m")')
    subprocess.run(command, shell=True, cwd=study.work, check=True)
    mode = (study.work / "m/restart").stat().st_mode
    study.run('model("m")')
    assert (study.files(), (study.work / "m/restart").stat().st_mode) == (AFTER_MODEL, mode)


@pytest.mark.parametrize("edited", ["days 0\nyear 0+ more", "days 7\nyear 0+"])
@pytest.mark.parametrize(
    ("line", "path"), [('deposit("balance")', "balance"), ('model("m")', "m/restart")]
)
def test_an_edit_that_leaves_the_update_in_stops_the_resume(line, path, edited, study):
    write_files(study.work, {path: "days 0\nyear 0"})
    study.fail(line)
    write_files(study.work, {path: edited})
    refusal = study.run(line, status=1).stderr
    assert study.files()[path] == edited
    assert "--undo" in refusal and path in refusal
    study.run(line, "--undo")
    assert study.files()[path] == "days 0\nyear 0+"
    assert f"{os.path.basename(path)}={edited}" in study.saved()


COUNT = """
@task
def count(path: ReadWriteFile):
    Path(path).write_text(str(int(Path(path).read_text()) + 1))
count("balance")"""


def test_so_does_another_jobs_update(study):
    study.fail(COUNT)
    study.run(COUNT, "--job", study.work.parent.name)
    assert "--undo" in study.run(COUNT, status=1).stderr
    assert study.files()["balance"] == "2"


BETWEEN = """
from tessel.undo import paused
with %s:
    other = subprocess.Popen("read go; printf B >> balance", shell=True, stdin=subprocess.PIPE)
deposit("balance"); barrier()
other.communicate(b"\\n")
deposit("balance")"""


def test_a_strangers_change_between_two_of_the_jobs_updates_is_not_undone(study):
    study.fail(lines := BETWEEN % "paused()")
    assert "someone else" in study.run(lines, status=1).stderr
    assert study.files()["balance"] == "0+B+"


def test_one_by_its_own_program_is_made_once(study):
    study.fail(lines := BETWEEN % "open(os.devnull)")
    study.run(lines)
    assert study.files()["balance"] == "0+B+"


@pytest.mark.parametrize("size", [1, 17 * 2**20])
def test_an_original_that_was_purged_from_the_store_stops_the_resume(size, study):
    write_files(study.work, {"balance": "0" * size})
    inode = (study.work / "balance").stat().st_ino
    study.fail('deposit("balance")')
    (store,) = stores_of(study.work)
    for item in [each for each in store.rglob("*") if each.lstat().st_ino == inode]:
        item.unlink()
    refusal = study.run('deposit("balance")', status=1).stderr
    assert "balance, and its original is missing" in refusal
    assert study.files()["balance"] == "0" * size + "+"


def test_a_task_that_reads_a_pending_file_has_not_used_what_the_last_run_left(study):
    lines = """
@task
def peek(_):
    return os.path.exists("balance") and open("balance").read()

@task
def stall():
    time.sleep(0.5)

print(open("balance").read())
%s
print(sync(peek(None)))"""
    study.fail(lines % 'write("balance"); barrier()')
    assert study.run(lines % 'stall(); write("balance")').stdout == "0\nwritten\n"


def test_a_row_whose_marker_was_never_written_is_there_once(study):
    lines = """
for member in "abcd":
    if not os.path.exists(f"done-{member}"):
        subprocess.run(["true"])
        with open("rows", "a") as rows:
            print(member, file=rows)
        if member == "%s":
            raise NameError
        Path(f"done-{member}").touch()"""
    for last in "bc":
        study.run(lines % last, status=1)
    study.run(lines % "")
    assert study.files()["rows"].split() == list("abcd")


UNEVEN = """
@task
def wait(path: ReadWriteFile):
    while not os.path.exists(untracked("../go")):
        time.sleep(0.01)
    Path(path).write_text(Path(path).read_text() + "+")

wait("m/restart"); deposit("balance"); sync("balance")
"""


@pytest.mark.parametrize(("options", "balance"), [((), "0+"), (("--fresh",), "0++")])
def test_a_fresh_run_asks_before_it_starts_from_files_of_two_moments(options, balance, study):
    study.run(UNEVEN + "raise KeyboardInterrupt", status=130)
    (study.work / "../go").touch()
    assert "m/restart" in study.run(UNEVEN, "--fresh", status=1).stderr
    study.run(UNEVEN, *options)
    assert study.files() == {"m/restart": "0+", "balance": balance}


USED_UP = """
@task
def use_up(path: ReadWriteFile):
    text = Path(path).read_text()
    Path(path).write_text("")
    return text

@task
def peek(path):
    return open(path).read()

@task
def inbox():
    return sorted(glob.glob("in/*"))

texts = []
for raw in %s:
    %s
    os.remove(raw)
    if os.path.exists(untracked("../stop")):
        break
"""
LISTED, PROGRAM = 'sorted(glob.glob("in/*"))', '; os.system("true")'
LOOPS = {
    "read": (LISTED, "texts.append(read(raw))" + PROGRAM),
    "updated": (LISTED, "texts.append(use_up(raw))" + PROGRAM),
    "tested": (f"filter(os.path.isfile, {LISTED})", "texts.append(read(raw))" + PROGRAM),
    "undeclared": ("sync(inbox())", "texts.append(peek(raw))"),
}


@pytest.mark.parametrize("way", LOOPS)
def test_a_listing_has_the_inputs_that_tasks_read_and_the_script_removed(way, study):
    write_files(study.work, RAW | {"../stop": ""})
    study.fail(lines := USED_UP % LOOPS[way])
    (study.work / "../stop").unlink()
    assert study.run(lines + "print(*sync(texts))").stdout == "one two\n"
    assert study.files() == BEFORE


def test_a_loop_that_gathers_nothing_does_not_run_its_programs_again(study):
    write_files(study.work, RAW | {"../stop": ""})
    study.fail(
        lines := TASKS + USED_UP % (LISTED, 'convert(raw, "out"); os.system("cat out >> all")')
    )
    (study.work / "../stop").unlink()
    study.run(lines)
    assert study.files()["all"] == "ONETWO"


@pytest.mark.parametrize("end", ["mark.touch(); os.remove(raw)", "os.remove(raw); mark.touch()"])
def test_an_input_stays_away_if_the_script_skips_it_by_a_marker(end, study):
    write_files(study.work, RAW)
    lines = f"""
texts = []
for raw in {LISTED}:
    if (mark := Path(raw[-1])).exists():
        continue
    texts.append(read(raw)){PROGRAM}
    {end}"""
    study.fail(lines)
    study.run(lines)
    assert study.files() == BEFORE | {"a": "", "b": ""}


def test_an_original_of_megabytes_is_found_from_an_empty_home(study):
    write_files(study.work, {"balance": (text := "01234" * 10**6)})
    for _ in range(2):
        study.fail('deposit("balance")')
        shutil.rmtree(study.home, ignore_errors=True)
    study.run('deposit("balance")')
    assert study.files()["balance"] == text + "+"


def test_old_outputs_that_a_program_may_have_read_are_found_too(study):
    write_files(study.work, dict.fromkeys("abc", "0" * 10**6))
    study.fail(lines := 'os.system("true"); print(len(open("a").read())); [*map(write, "abc")]')
    shutil.rmtree(study.home, ignore_errors=True)
    assert study.run(lines).stdout == "1000000\n"
    assert [study.files()[name] for name in "abc"] == ["written"] * 3


def test_a_fresh_run_asks_if_the_scripts_marker_is_ahead_of_an_update(study):
    lines = UNEVEN.partition("; deposit")[0] + '\nos.path.exists("begun")\nopen("begun", "w")\n'
    study.run(
        'deposit("balance"); sync("balance")\n' + lines + "raise KeyboardInterrupt", status=130
    )
    (study.work / "../go").touch()
    assert "m/restart" in study.run(lines, "--fresh", status=1).stderr
    study.run(lines, "--fresh")


def test_but_not_for_a_file_that_the_script_only_writes(study):
    lines = UNEVEN.partition("; deposit")[0] + '\nopen("namelist", "w")\n'
    study.run(
        'deposit("balance"); sync("balance")\n' + lines + "raise KeyboardInterrupt", status=130
    )
    (study.work / "../go").touch()
    study.run(lines, "--fresh")
