"""How a file was made, in plain text and numbers: for the terminal, for JSON and for a crate."""

import os

import msgspec

from tessel.logbook import storage
from tessel.logbook.ancestry import Ancestry, Origin
from tessel.logbook.arguments import spell
from tessel.protocol.deeds import Did, Source


class Step(msgspec.Struct):
    """One line's part."""

    site: str
    task: str
    count: int
    calls: list[str]  #: The last of them, in program order.


class Story(msgspec.Struct):
    path: str
    job: str
    run: int
    command: str
    folder: str
    began: float
    ended: float
    is_changed: bool  #: The path has been written since.
    is_touched: bool  #: Or replaced by an older file, unless only its mode or names have changed.
    is_whole: bool  #: If not, the logbook lacks some of the calls or inputs.
    part_of: str  #: The folder around the path that a call wrote, if any.
    by_script: bool  #: Then the steps are all calls so far, on any of which it may rest.
    script_line: str
    steps: list[Step]  #: The last first.
    inputs: dict[str, str]  #: Each with the script's line, if that wrote it.
    other_inputs: list[str]  #: That the script read, or other calls.
    code: dict[str, str]  #: The user's Python files, as they were.
    packages: dict[str, str]


def tell(path: bytes, origin: Origin, most_calls: int) -> Story:
    run, found, script = origin.run, Ancestry(origin, most_calls), origin.by_script
    steps = []
    for site, group in found.groups.items():
        calls = [spell(call, run.lines) for call in reversed(group.calls)]
        steps.append(Step(run.lines[site].site, run.lines[site].task, group.count, calls))
    around = (deed.path for deed in origin.deeds if deed.did is Did.PUBLISH)
    sources = {each.path: each.text for each in storage.read(run, storage.CODE, Source)}
    return Story(
        path=_text(path),
        job=run.job,
        run=run.number,
        command=run.title,
        folder=_text(run.folder),
        began=run.began,
        ended=run.updated,
        is_changed=origin.is_changed,
        is_touched=origin.is_touched,
        is_whole=found.is_whole,
        part_of=next((_text(each) for each in around if len(each) < len(path)), ""),
        by_script=script is not None,
        script_line=script.line if script else "",
        steps=steps,
        inputs={
            _text(each): line for each, line in sorted(found.inputs.items()) if each not in sources
        },
        other_inputs=sorted(
            map(_text, filter(os.path.exists, found.other_inputs - {path, *sources}))
        ),
        code={_text(name): _text(text) for name, text in reversed(sources.items())},
        packages=next(storage.read(run, storage.PACKAGES, dict[str, str]), {}),
    )


def _text(data: bytes) -> str:
    return data.decode(errors="backslashreplace")
