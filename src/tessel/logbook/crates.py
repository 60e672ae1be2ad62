"""A file and its story, as an RO-Crate. Inputs can be huge, so it only points to those."""

import io
import os
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from rocrate.model import ContextEntity
from rocrate.rocrate import ROCrate

from tessel.logbook.stories import Story
from tessel.protocol.wording import plural


def write(story: Story, result: Path, place: Path) -> None:
    """`place` becomes a folder, or a ZIP file if its name says so."""
    crate = ROCrate()
    crate.name = f"How {os.path.basename(story.path)} was made"
    crate.description = f"Run {story.run} of the Tessel job {story.job}: {story.command}"

    def add(name: str, kind: str, /, **properties: Any) -> Any:
        given = {key: value for key, value in properties.items() if value}
        return crate.add(ContextEntity(crate, name, {"@type": kind, **given}))

    code = {
        path: crate.add_file(
            io.BytesIO(text.encode()),
            "code/" + os.path.normpath("/" + path.removeprefix(story.folder + "/")).lstrip("/"),
            properties={"@type": ["File", "SoftwareSourceCode"], "programmingLanguage": "Python"},
        )
        for path, text in story.code.items()
    }
    packages = [
        add(f"#package-{name}", "SoftwareApplication", name=name, version=version)
        for name, version in story.packages.items()
    ]
    steps = [
        add(
            f"#line-{number}",
            "CreateAction",
            name=f"{plural(step.count, 'call')} of {step.task}, at {step.site}",
            description="\n".join(["..."] * (step.count > len(step.calls)) + step.calls),
            instrument=code.get(step.site.rpartition(":")[0]),
        )
        for number, step in enumerate(reversed(story.steps), 1)
    ]
    uses = dict.fromkeys(story.other_inputs, "Read by the script, or by other calls")
    uses |= dict.fromkeys(story.inputs, "Read by the calls")
    add_result = crate.add_dataset if result.is_dir() else crate.add_file
    run = add(
        "#run",
        "CreateAction",
        name=story.command,
        startTime=datetime.fromtimestamp(story.began, UTC).isoformat(),
        endTime=datetime.fromtimestamp(story.ended, UTC).isoformat(),
        instrument=[*code.values(), *packages],
        object=[
            crate.add_file(Path(path).as_uri(), properties={"description": use})
            for path, use in uses.items()
        ],
        result=add_result(result, f"result/{os.path.basename(story.path)}"),
    )
    crate.root_dataset["mentions"] = [run, *steps]
    (crate.write_zip if place.suffix == ".zip" else crate.write)(place)
