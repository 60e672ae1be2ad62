"""What a program was given comes back for a resume, though the job has used it up."""

import pytest

from tests.files.test_second_runs import BEFORE, Study
from tests.support.scripts import write_files

TOOLS = {
    "../tools/merge": 'cat "$@" > merged',
    "../tools/join": 'cat "$@"',
    "../tools/edit": "printf + >> balance",
    "../tools/drain": "cat table ../far/away/* > new; rm -f ../far/away/*",
}
REMOVE = 'for part in glob.glob("part*"): os.remove(part)\n'
PARTS = 'write("part2"); parts = sorted(glob.glob("part*"))\n'
MERGE = PARTS + 'subprocess.run(["sh", "../tools/merge", *parts], check=True)\n'
WHOLE = {"merged": "1\nwritten"}
MODEL = """if not os.path.exists("model.done"):
    os.system("mkdir out; for i in 1 2 3; do echo $i > out/$i; done")
    open("model.done", "w").close()
"""


@pytest.fixture
def study(cluster, tmp_path):
    write_files(tmp_path / "work", TOOLS | {"part1": "1\n", "table": "5\n"})
    return Study(cluster.runner, tmp_path)


def results(study):
    before = BEFORE | {"table": "5\n"}
    return {name: text for name, text in study.files().items() if before.get(name) != text}


MERGES = {
    "removed-by-the-script": MERGE + REMOVE,
    "removed-by-the-program": PARTS + 'os.system("sh ../tools/merge part*; rm part*")',
    "in-a-branch": MERGE.replace("subprocess", "if parts:\n    subprocess") + REMOVE,
    "to-an-open-file": PARTS
    + 'with open("merged", "w") as file:\n'
    + '    subprocess.call(["sh", "../tools/join", *parts], stdout=file)\n'
    + REMOVE,
    "renamed": PARTS
    + 'os.system("sh ../tools/join part* > new"); os.replace("new", "merged")\n'
    + REMOVE,
    "in-two-steps": PARTS
    + 'os.system("sh ../tools/join part* > new"); os.system("sh ../tools/join new >> merged")\n'
    + REMOVE,
}


@pytest.mark.parametrize("case", MERGES)
def test_a_merge_keeps_the_parts_that_have_gone(case, study):
    study.fail(MERGES[case])
    if case == "removed-by-the-program":
        study.crash(MERGES[case])
    outcome = study.run(MERGES[case] + '\nprint(read("merged"))')
    assert outcome.stdout == "1\nwritten\n", str(outcome)
    assert study.files()["merged"] == "1\nwritten"


def test_an_archive_keeps_the_folder_that_tar_removed(study):
    lines = 'os.makedirs("m", exist_ok=True); write("m/new")\n'
    lines += 'subprocess.run(["tar", "cf", "all", "--remove-files", "m"])\n'
    study.fail(lines)
    listing = study.run(lines + 'os.system("tar tf all | sort; rm all")').stdout
    assert listing.split() == ["m/", "m/new", "m/restart"]


@pytest.mark.parametrize(
    ("edit", "more"), [('write("part3")\n', "written"), ('os.environ["UNIT"] = "K"\n', "")]
)
def test_an_edited_merge_has_the_parts_that_had_gone(edit, more, study):
    study.fail(MERGE + REMOVE)
    study.run(edit + MERGE + REMOVE)
    assert study.files()["merged"] == WHOLE["merged"] + more


def test_what_a_program_overwrites_with_new_work_is_saved(study):
    study.fail(MERGE + REMOVE)
    write_files(study.work, {"part0": "0\n"})
    study.run(MERGE + REMOVE)
    assert (study.files()["merged"], study.saved()) == ("0\n1\nwritten", ["merged=1\nwritten"])


@pytest.mark.parametrize(("count", "options"), [(3, []), (2, ["--keep"])])
def test_a_loop_uses_each_input_once(count, options, study):
    write_files(study.work, {"part2": "2\n", "part3": "3\n"})
    lines = """for part in sorted(glob.glob("part*"))[:%d]:
    os.system(f"sh ../tools/join {part} > new; cat new >> merged; rm {part}")\n"""
    study.fail(lines % 1)
    study.run(lines % count, *options)
    assert results(study) == {"merged": "1\n2\n3\n", "new": "3\n"}
    assert study.saved() == ([] if options else ["new=1\n"])


def test_a_program_whose_input_is_still_whole_can_be_edited(study):
    lines = """os.system("gzip -q part1")
os.environ["UNIT"] = "%s"
os.system("gzip -dc < part1.gz > new; echo $UNIT >> new")"""
    study.fail(lines % "C")
    study.run(lines % "K")
    assert ((study.work / "new").read_text(), study.saved()) == ("1\nK\n", ["new=1\nC\n"])


def test_a_merge_that_is_repeated_leaves_nothing_to_save(study):
    study.fail(MERGE + REMOVE)
    study.run(MERGE + REMOVE)
    assert (results(study), study.saved()) == (WHOLE, [])


def test_a_file_keeps_the_listed_parts_that_were_folded_into_it(study):
    lines = """for part in sorted(glob.glob("out/*")):
    subprocess.run(["sort", "-o", "new", "table", part], check=True)
    os.replace("new", "table")
    os.remove(part)
    assert os.path.exists(untracked("../go"))"""
    study.run(MODEL + lines, status=1)
    write_files(study.work, {"../go": ""})
    study.run(MODEL + lines)
    assert study.files()["table"] == "1\n2\n3\n5\n"


def test_a_file_keeps_its_merged_parts_though_the_script_is_edited(study):
    lines = """os.system("cat table out/* > new")
os.replace("new", "table")
os.system("rm -f out/*")"""
    study.fail(MODEL + lines)
    study.run(MODEL + lines)
    assert study.files()["table"] == "5\n1\n2\n3\n"


def test_a_corrected_input_out_of_sight_counts(study):
    clip = "sort -n table ../far/away/limit | head -1"
    write_files(study.work, {"../far/away/limit": "3\n", "../tools/clip": clip})
    lines = 'os.system("sh ../tools/clip > new")\nos.replace("new", "table")\n'
    lines += 'assert os.path.exists(untracked("../go"))'
    study.run(lines, status=1)
    write_files(study.work, {"../far/away/limit": "2\n", "../go": ""})
    study.run(lines)
    assert study.files()["table"] == "2\n"


def test_a_program_that_makes_its_removed_cache_again_lacks_nothing(study):
    regrid = "[ -e part1 ] || echo 1 > part1; cat part1 ../far/away/scale > merged"
    write_files(study.work, {"../far/away/scale": "2\n", "../tools/regrid": regrid})
    lines = 'os.system("sh ../tools/regrid")\nos.remove("part1")'
    study.fail(lines)
    write_files(study.work, {"../far/away/scale": "3\n"})
    study.run(lines)
    assert (study.files()["merged"], study.saved()) == ("1\n3\n", ["merged=1\n2\n"])


def test_a_program_may_set_a_tasks_input_again_and_write_a_log(study):
    """As with `ncatted`, the file's history differs each time."""
    write_files(study.work, {"../tools/set": "sed -i '1s/.*/K/' table; echo set >> table"})
    lines = 'sync(read("table"))\nsubprocess.run("sh ../tools/set > log", shell=True, check=True)'
    study.fail(lines)
    study.run(lines)
    assert study.files()["table"] == "K\nset\n"


def test_a_new_archive_keeps_parts_that_a_program_removed(study):
    lines = """import zipfile
with zipfile.ZipFile("all.zip", "a") as archive:
    for part in glob.glob("part*"):
        archive.write(part)
os.system("rm -f part*")
print(*archive.namelist())"""
    study.fail(lines)
    assert study.run(lines).stdout == "part1\n"


def test_a_conversion_that_uses_up_files_out_of_sight_keeps_their_rows(study):
    write_files(study.work, {"../far/away/part": "1\n"})
    lines = 'os.system("sh ../tools/drain"); os.replace("new", "table")\n'
    lines += 'assert os.path.exists(untracked("../go"))'
    study.run(lines, status=1)
    write_files(study.work, {"../go": ""})
    study.run(lines)
    assert study.files()["table"] == "5\n1\n"


@pytest.mark.parametrize(("options", "balance"), [([], "0+"), (["--keep"], "0++")])
def test_a_program_that_failed_goes_on_from_where_it_was_only_if_kept(options, balance, study):
    lines = 'sync(read("balance")); os.system("sh ../tools/edit; grep -q ++ balance")'
    study.fail(lines)
    study.run(lines, *options)
    assert study.files()["balance"] == balance
