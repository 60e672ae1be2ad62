"""The installed software that a job's results depend on. Tasks use it in place, and unwatched."""

import os
import platform
import re
import site
import sys
from contextlib import suppress
from functools import cache
from pathlib import Path

import xxhash

from tessel.intercept import observer
from tessel.values.modules import is_user_file, library_folders
from tessel.values.setup import installed

_WITHOUT_EFFECT = re.compile(r"tessel|python[\d.]*|pip[\d.]*|setuptools|wheel|uv")
_VARIABLE = re.compile(r"""(?:environ\[|environ\.get\(|getenv\()\s*["'](\w+)""")
_IMPORT = re.compile(r"(?m)^\s*(?:from|import) ([\w.]+(?:(?: as \w+)?, *[\w.]+)*)")
_NAMING = re.compile(r"(?m)^( *(\w+) *= *(?:int\()?os\.(?:environ(?:\.get)?|getenv)[(\[][^(;\n]*)$")
_PLAIN_PRINT = re.compile(r"(?m)^ *print\([^(;\n]*$")  # It calls nothing else.
_PRINTING = re.compile(r"^\s*(print|log\w*\.\w+)\(.*", re.MULTILINE)
#: A line of a package's RECORD for a file that is the same in every installation of one build.
_RECORDED = re.compile(rb"^(?!\.\./|[^/\n]*\.dist-info/|_*editable).*,sha256=[\w-]+", re.MULTILINE)


def _builds() -> dict[str, str]:
    """Tell a package from one that was changed, and installed again with the same version."""
    builds = {}
    for folder in reversed(library_folders()):
        for record in Path(folder).glob("*.dist-info/RECORD"):
            with suppress(OSError):
                lines = sorted(_RECORDED.findall(record.read_bytes()))
                name = record.parent.name.partition("-")[0].replace(".", "_").lower()
                builds[name] = xxhash.xxh3_64_hexdigest(b"".join(lines))
    return builds


@cache
def _texts(script: Path) -> dict[Path, str]:
    texts = {}
    with observer.paused():  # A notebook is observed already, and this listing is not its own.
        beside = set(script.parent.glob("*.py"))
    for file in {script, *beside}:
        with suppress(OSError):
            texts[file] = file.read_text(errors="replace")
    return texts


@cache
def texts_used(script: Path) -> list[str]:
    """Return the script's, and those of the files beside it that it leads to."""
    texts, used, found = _texts(script).copy(), [script], []
    for file in used:  # It grows by the files that these name, and so may import or run.
        found.append(texts.pop(file, ""))
        names = set(re.findall(r"\w+", found[-1]))
        used += [each for each in texts if names.issuperset(re.findall(r"\w+", each.stem))]
    return found


def variables_read(script: Path) -> set[str]:
    """Return those that these texts read by name."""
    return {name for text in texts_used(script) for name in _VARIABLE.findall(text)}


def may_use_variable(script: Path, name: str) -> bool:
    """Whether the user's code has that name as a string, and not only to print the variable."""
    texts, seen = list(texts_used(script)), {script}
    folders = script.parent, *map(Path, filter(None, os.environ.get("PYTHONPATH", "").split(":")))
    with observer.paused():
        for text in texts:  # It grows by the modules and packages that these import.
            for word in set(re.findall(r"\w+", " ".join(_IMPORT.findall(text)))) - {"tessel"}:
                for top in {folder / word for folder in folders} - seen:
                    for file in filter(is_user_file, map(str, [f"{top}.py", *top.rglob("*.py")])):
                        with suppress(OSError):
                            if (found := Path(file).read_text(errors="replace")) not in texts:
                                texts.append(found)
                    seen.add(top)
    rest = _PLAIN_PRINT.sub("", "\n".join({*texts, *_texts(script).values()}))
    return any(re.search(rf"""["']{name}["']""", _without_printed(each, rest)) for each in texts)


def _without_printed(text: str, rest: str) -> str:
    """Leave out the lines that print, and those that name a variable only for such lines."""
    for line, name in _NAMING.findall(text):
        if len(re.findall(rf"\b{name}\b", rest)) == 1:
            text = text.replace(line, "")
    return _PRINTING.sub("", text)


def survey(script: Path, *, is_thorough: bool) -> dict[bytes, bytes]:
    """Return each package's version, and the size and time of each program that the user names.

    It also says which variables the script reads.

    A thorough survey, for results that are kept long, has the other programs too, and those of
    the system that the user names. Those differ between machines, and would spoil many a resume.
    """
    builds = _builds()
    found = {
        f"package:{name}": f"{version} {builds.get(name, '')}"
        for name, version in installed().items()
    }
    found["package:Python"] = platform.python_version() if is_thorough else ""
    words = set(sys.argv)
    for text in _texts(script).values():
        words.update(re.findall(r"[\w.+-]+", text))
    found |= {f"named:{name}": "yes" for name in variables_read(script)}
    own = sys.prefix, site.getuserbase(), sys.base_prefix, "/usr/local"
    for prefix in [each for each in own if each != "/usr"] + ["/usr"] * is_thorough:
        with suppress(OSError):
            names = set(os.listdir(f"{prefix}/bin"))
            for name in names if is_thorough and prefix != "/usr" else names & words:
                with suppress(OSError):
                    status = os.stat(f"{prefix}/bin/{name}")
                    found.setdefault(f"program:{name}", f"{status.st_size} {status.st_mtime_ns}")
    return {
        os.fsencode(key): value.encode()
        for key, value in found.items()
        if value and not _WITHOUT_EFFECT.fullmatch(key.partition(":")[2])
    }
