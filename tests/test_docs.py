"""The scripts in the docs give the sequential result, and their commands exist."""

import re
import shlex
from pathlib import Path

import pytest

from tessel.cli.app import parse
from tessel.launch.hosts import read_hosts
from tests.open_bugs.pages import current_pages
from tests.support.scripts import ORACLE, PYTHON

ROOT = Path(__file__).parents[1]


@pytest.mark.parametrize("page", ["README.md", "docs/api.md", "docs/reuse.md"])
def test_the_first_script_on_a_page_prints_what_plain_python_does(page, tmp_path):
    script = re.search(r"```python\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)[1]
    outcomes = []
    for name, runner in ("oracle", ORACLE), ("tessel", PYTHON):
        (tmp_path / name).mkdir()
        (tmp_path / name / "script.py").write_text(script)
        outcomes.append(runner.run(tmp_path / name))
    expected, actual = outcomes
    assert float(expected.stdout)
    assert (actual.status, actual.stdout) == (0, expected.stdout), actual


def test_every_command_in_a_shell_block_is_understood(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    pages = "".join(page.read_text() for page in [ROOT / "README.md", *ROOT.glob("docs/*.md")])
    blocks = "".join(re.findall(r"```sh\n(.*?)```", pages, re.DOTALL))
    commands = [
        shlex.split(line, comments=True) for line in re.findall(r"(?m)^tessel (.*)", blocks)
    ]
    assert len(commands) > 10
    for words in commands:
        for script in (Path(word) for word in words if word.endswith(".py")):
            script.parent.mkdir(exist_ok=True)
            script.touch()
        parse([words[0], "--cluster=basin", *words[1:]])  # It exits if they are wrong.


def test_the_readme_names_every_page_and_every_link_leads_somewhere():
    pages = list(ROOT.glob("docs/*.md"))
    readme = (ROOT / "README.md").read_text()
    assert [page.name for page in pages if f"(docs/{page.name})" not in readme] == []
    for page in [ROOT / "README.md", ROOT / "CHANGELOG.md", *pages]:
        prose = re.sub(r"(?s)```.*?```|`.*?`", "", page.read_text())
        for name, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", prose):
            target = page.parent / name if name else page
            assert target.exists(), (page, name)
            if anchor:
                titles = re.findall(r"(?m)^#+ (.*)", target.read_text().lower())
                anchors = [re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles]
                assert anchor in anchors, (page, name, anchor)


def test_the_known_issues_are_those_of_the_open_bugs_scripts():
    for page, text in current_pages().items():
        assert page.read_text() == text, "Run scripts/known-issues."


def test_the_example_hosts_file_is_understood(tmp_path):
    text = re.search(r"# hosts:.*?(?=```)", (ROOT / "docs/cluster.md").read_text(), re.DOTALL)[0]
    (tmp_path / "hosts").write_text(text)
    assert [machine.slots for machine in read_hosts(tmp_path / "hosts")] == [64, *[0] * 17, 4]
