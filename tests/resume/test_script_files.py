"""The script adds to a file, or has a program read it, and then moves, rewrites or removes it."""

import pytest

from tests.files.test_second_runs import BEFORE, Study
from tests.support.scripts import write_files

ADD = 'with open("table", "a") as table: table.write("1\\n")\n'
SORT = 'Path("table").write_text("".join(sorted(open("table"))))\n'
CASES = {
    "moved": (ADD + 'os.replace("table", "final")', {"final": "5\n1\n"}),
    "sorted": (ADD + SORT + ADD, {"table": "1\n5\n1\n"}),
    "read-and-removed": (ADD + 'assert sync(read("table")) == "5\\n1\\n"; os.remove("table")', {}),
    "rotated": (
        """for number in "678":
    with open("table", "a") as table: table.write(number + "\\n")
    for old, new in ("table.2", "table.3"), ("table.1", "table.2"), ("table", "table.1"):
        if number >= {"table.2": "8", "table.1": "7", "table": "6"}[old]:
            os.rename(old, new)""",
        {"table.3": "5\n6\n", "table.2": "7\n", "table.1": "8\n"},
    ),
    "merged": (
        'os.system("cat tab* > merged")\nfor part in glob.glob("tab*"): os.remove(part)',
        {"merged": "5\n"},
    ),
    "collected": (
        'os.system("cat tab* >> all 2> /dev/null")\nfor part in glob.glob("tab*"): os.remove(part)',
        {"all": "5\n"},
    ),
    "converted": (
        'os.system("tr 56 67 < table > new"); os.replace("new", "table")',
        {"table": "6\n"},
    ),
    "converted-in-a-subprocess": (
        'subprocess.run("tr 56 67 < table > new", shell=True); os.replace("new", "table")',
        {"table": "6\n"},
    ),
    "touched": (
        'for name in map(Path, ["table", "new"]):\n    name.touch()\n'
        '    old = name.read_text()\n    name.write_text(old + "+")',
        {"table": "5\n+", "new": "+"},
    ),
    "truncated": (
        'with open("table", "a+") as file:\n    file.seek(0)\n    count = int(file.read())\n'
        "    file.truncate(0)\n    file.write(str(count + 1))",
        {"table": "6"},
    ),
}


@pytest.fixture
def study(cluster, tmp_path):
    write_files(tmp_path / "work", {"table": "5\n"})
    return Study(cluster.runner, tmp_path)


@pytest.mark.parametrize("case", CASES)
def test_a_resume_starts_from_the_first_content(case, study):
    lines, files = CASES[case]
    study.fail(lines)
    study.crash(lines)
    study.run(lines)
    assert study.files() == BEFORE | files


REMOVE = 'for part in glob.glob("inbox/*"): os.remove(part)\n'
REPLACE = 'os.replace("new", "table")\n'
MERGE = 'os.system("cat table inbox/* > new")\n'
MERGES = {
    "added": 'sync(read("table")); os.system("cat inbox/* >> table")\n' + REMOVE,
    "found": 'os.system("sort -r table $(find inbox -type f) > new; rm -f inbox/*")\n' + REPLACE,
    "moved-by-the-shell": 'os.system("cat table inbox/* > new; mv new table")\n' + REMOVE,
    "removed-by-the-shell": MERGE + REPLACE + 'os.system("rm -f inbox/*")',
    "replaced-first": MERGE + REPLACE + REMOVE,
    "removed-first": MERGE + REMOVE + REPLACE,
}


@pytest.mark.parametrize("case", MERGES)
def test_a_table_gets_the_rows_of_an_inbox_once(case, study):
    write_files(study.work, {"inbox/part": "1\n"})
    study.fail(MERGES[case])
    study.run(MERGES[case])
    assert study.files() == BEFORE | {"table": "5\n1\n"}


def test_also_if_the_first_run_only_added_rows(study):
    study.fail(ADD)
    study.fail(ADD + SORT)
    study.run(ADD + SORT)
    assert study.files()["table"] == "1\n5\n"


def test_a_folder_that_was_packed_and_removed_is_packed_whole(study):
    lines = 'write("m/new"); subprocess.run(["tar", "cf", "../all", "m"]); shutil.rmtree("m")\n'
    study.fail(lines)
    listing = study.run(lines + 'os.system("tar tf ../all | sort")').stdout
    assert listing.split() == ["m/", "m/new", "m/restart"]
    assert not (study.work / "m").exists()


def test_rows_of_members_that_a_resume_skips_stay(study):
    lines = f"""{ADD}{SORT}
for member in "abc"[:%d]:
    if not os.path.exists(member):
        os.system("true")
        with open("table", "a") as table: table.write(member + "\\n")
        Path(member).touch()
    {SORT}"""
    study.fail(lines % 2)
    study.run(lines % 3)
    assert [row for row in study.files()["table"].split() if row.isalpha()] == ["a", "b", "c"]


def test_an_attached_database_gets_its_row_once(study):
    lines = """import sqlite3
base = sqlite3.connect("../main")
base.execute("attach '../other' as other")
base.execute("create table if not exists other.t (n)")
base.execute("insert into other.t values (1)"); base.commit()
print(base.execute("select * from other.t").fetchall()); base.close()"""
    study.fail(lines)
    assert study.run(lines).stdout == "[(1,)]\n"


def test_a_program_that_adds_to_an_archive_gets_each_file_once(study):
    lines = 'os.system("tar rf ../all tab*")\nfor part in glob.glob("tab*"): os.remove(part)\n'
    study.fail(lines)
    assert study.run(lines + 'os.system("tar tf ../all")').stdout == "table\n"


def test_a_slow_backup_of_the_old_folder_is_not_overwritten(study):
    lines = """if os.path.exists("m"):
    shutil.rmtree("backup", ignore_errors=True)
    time.sleep(2.1)
    os.rename("m", "backup")
os.mkdir("m"); write("m/restart")"""
    study.fail(lines)
    study.run(lines)
    assert study.files()["backup/restart"] == "0"
