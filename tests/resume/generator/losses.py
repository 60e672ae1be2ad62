"""Plays a history, and checks after each command that no bytes have vanished.

Each word that the folder ever held must be there, in a folder that a command has named, or gone
line by line too. It may wait in an undo store, until the last job has finished. Besides, a dry run
changes nothing, and a job that nobody has disturbed is never refused and leaves the oracle's files.
"""

import os
import random
import re
import shutil
import signal
import subprocess
import zlib
from contextlib import contextmanager, suppress
from pathlib import Path

from tests.resume.generator.histories import MEMBERS, OLD_FILES, Event
from tests.resume.generator.trials import Verdict
from tests.support.commands import TESSEL, Command, wait_until
from tests.support.scripts import ORACLE, read_files, write_files
from tests.support.stores import await_seals

WORD = re.compile(rb"<(?:job|other|person|first)[\w/-]+>")
NAMED = re.compile(r" is (?:now )?in (/\S+)")
#: What a user tries in turn if a run is refused. The first `--keep` may only get a warning.
WAYS_ON = (), ("--undo",), ("--keep",), ("--keep",)


class Fault(Exception):
    """Its arguments are a verdict's word and first line."""


class LossTrial:
    def __init__(self, history, root, cluster):
        self.history, self.root, self.runner = history, root, cluster.runner
        self.disk, self.work = root / "disk", root / "disk/work"
        self.draw, self.env = random.Random(history.seed), {"TESSEL_HOME": str(root / "home")}
        self.owed = {}  # Each word that must not vanish, with its last path.
        self.named, self.unfinished, self.told = set(), set(), []
        self.version, self.is_plain = 0, True

    def run(self):
        self.root.chmod(0o1700)  # So the stores lie in `disk`.
        self.disk.mkdir()
        with self._small_disk():
            write_files(self.work, _first_files())
            self._write_scripts()
            try:
                for event in self.history.events:
                    self._play(event)
                for who in self.draw.sample(sorted(self.unfinished), len(self.unfinished)):
                    if all(self._run(Event("finish", who, flags=flags)) for flags in WAYS_ON):
                        raise Fault("refused", "No flag gets the job to its end.")
                self._audit(may_wait=False)
            except Fault as fault:
                word, line = fault.args
                loops = (text[text.index("for m in") :] for text in self.history.scripts.values())
                return Verdict(word, "\n".join([line, *loops, *self.told]))
        return Verdict("right")

    @contextmanager
    def _small_disk(self):
        if self.history.fills_disk:
            subprocess.run(["mount", "-t", "tmpfs", "-osize=4m", "small", self.disk], check=True)
        try:
            yield
        finally:
            if self.history.fills_disk:
                subprocess.run(["umount", "--lazy", self.disk], check=True)

    def _write_scripts(self):
        for who, text in self.history.scripts.items():
            version = str(self.version * (who == "job"))
            (self.root / f"{who}.py").write_text(text.replace("@version", version))

    def _name(self, who):
        return f"{who}-{zlib.crc32(bytes(self.root))}"

    def _play(self, event):
        self.is_plain &= event.who == "job" and (not event.flags or "--dry-run" in event.flags)
        self.is_plain &= event.what not in ("person", "edit", "discard", "crowd")
        match event.what:
            case "person":
                self._change_by_hand()
            case "edit":
                self.told.append("The script is edited.")
                self.version += 1
                self._write_scripts()
            case "discard":
                self._discard()
            case _:
                self._run(event)

    def _change_by_hand(self):
        word, paths = f"<person-{len(self.told)}>\n", sorted(self.work.rglob("[!.]*"))
        how = self.draw.choice(["appends to", "edits", "saves anew", "adds"])
        path = self.draw.choice([each for each in paths if each.is_file()])
        before = words_in(self.work)
        if how == "adds":
            folder = self.draw.choice([each for each in paths if each.is_dir()])
            (path := folder / f"note{len(self.told)}").write_text(word)
        elif how == "appends to":
            with path.open("a") as file:
                file.write(word)
        else:
            draft = path if how == "edits" else self.disk / "draft"
            draft.write_text(word + path.read_text())
            draft.replace(path)
        self.told.append(f"A person {how} {path}: {word}")
        self.owed |= {w: at for w, at in words_in(self.work).items() if w not in before}

    def _discard(self):
        self.owed |= words_in(self.work)
        words = [TESSEL, "discard", *self.runner.words[2:], self._name("job")]
        with Command(words, folder=self.work, env=self.runner.env | self.env) as command:
            if not command.wait():
                self.unfinished.discard("job")
            self._hear("discard", command.process.returncode, command.stdout + command.stderr)
        self._audit()

    def _run(self, event):
        """Return its status."""
        if event.step != _BESIDE:  # What a job has written ahead of its failure is not owed.
            self.owed |= words_in(self.work)
        before, is_dry = read_files(self.work), "--dry-run" in event.flags
        files = [name for name, (mode, _) in before.items() if mode[0] == "-" and name[0] != "."]
        flags = [flag + self.draw.choice(files) * flag.endswith("=") for flag in event.flags]
        doomed = set() if is_dry else self._doomed(event)
        control = _order(self.root, event)
        (control / "late").touch()
        how = {"options": [*flags, f"--job={self._name(event.who)}"], "env": self.env}
        with self.runner.start(self.work, self.root / f"{event.who}.py", **how) as running:
            paused = control / "paused"
            wait_until(lambda: paused.exists() or running.process.poll() is not None, str(event))
            if paused.exists():
                self._meanwhile(event)
                paused.unlink()
            status, text = running.wait(), running.stderr
        if event.step != _BESIDE:
            await_seals(self.work)
        (self.disk / "filler").unlink(missing_ok=True)
        self._hear(f"{event} {flags}", status, text)
        has_run = status in (0, -signal.SIGKILL) or "Traceback" in text or event.what == "full"
        for word in (doomed - words_in(self.work).keys()) if has_run else ():
            self.owed.pop(word, None)
        self._audit()
        if is_dry:
            _compare(before, read_files(self.work))
            return status
        if self.is_plain:
            self._judge(event, status, text)
        (self.unfinished.add if status else self.unfinished.discard)(event.who)
        self.is_plain &= bool(status)
        return status

    def _meanwhile(self, event):
        if event.what == "full":
            room = shutil.disk_usage(self.disk).free - self.draw.choice([0, 8192, 40_000, 100_000])
            with suppress(OSError):
                (self.disk / "filler").write_bytes(bytes(max(room, 0)))
        elif self.draw.random() < 0.7:
            with suppress(FileNotFoundError):  # The run has just set it aside.
                self._change_by_hand()
        else:
            self._run(Event("finish", "other", _BESIDE))
            self.owed |= {w: at for w, at in words_in(self.work).items() if b"other" in w}

    def _hear(self, command, status, text):
        self.told.append(f"{command}: status {status}\n{text}")
        self.named.update(map(Path, NAMED.findall(text)))

    def _doomed(self, event):
        """Return the words that this run would destroy line by line, were each at its last path."""
        files = dict.fromkeys(OLD_FILES, b"") | {"large": bytes(_LARGE_BYTES)}
        for word, name in self.owed.items():
            files[name] = files.get(name, b"") + word + b"\n"
        return self.owed.keys() - words_in(self._line_by_line(event, files)).keys()

    def _line_by_line(self, event, files):
        shutil.rmtree(root := self.root / "oracle", ignore_errors=True)
        write_files(work := root / "disk/work", files)
        _order(root, Event("finish", event.who) if event.what == "full" else event)
        outcome = ORACLE.run(work, self.root / f"{event.who}.py")
        assert outcome.status <= 0 or "stop here" in outcome.stderr, str(outcome)
        return work

    def _audit(self, *, may_wait=True):
        places = [self.work, *self.named, *(self.disk.glob(".tessel-undo-*") if may_wait else ())]
        found = {word for place in places for word in words_in(place)}
        if lost := {word.decode(): at for word, at in self.owed.items() if word not in found}:
            raise Fault("lost", f"These are nowhere: {lost}")

    def _judge(self, event, status, text):
        has_stopped = "stop here" in text or status == -signal.SIGKILL or event.what == "full"
        if status and not has_stopped:
            raise Fault("crashed" if "Traceback" in text else "refused", "A plain run stops.")
        if not status or event.what == "fail":
            _compare(read_files(self._line_by_line(event, _first_files())), read_files(self.work))


_BESIDE = -2  # As an event's step: another job is running.
_LARGE_BYTES = 200_000


def _first_files():
    names = *OLD_FILES, *(f"inbox/{m}" for m in range(MEMBERS))
    large = b"".join(f"<first-large{n}>".encode().rjust(_LARGE_BYTES // 4, b"\0") for n in range(4))
    return {name: f"<first-{name}>\n".encode() for name in names} | {"large": large}


def _order(root, event):
    """Tell a script how its next run is to go. Return the folder through which it answers."""
    shutil.rmtree(control := root / f"control-{event.who}", ignore_errors=True)
    write_files(control, {"order": f"{event.what} {event.step}"})
    return control


def _compare(wanted, got):
    names = (name for name in sorted(wanted | got) if wanted.get(name) != got.get(name))
    if faults := [f"{n} is {got.get(n)!r:.300}, not {wanted.get(n)!r:.300}" for n in names]:
        raise Fault("wrong", "\n".join(faults))


def words_in(place):
    """Return the words in a file or under a folder, each with its relative path."""
    found = {}
    inside = (Path(folder, name) for folder, _, names in os.walk(place) for name in names)
    # A draft of Tessel's is a word's path only if it has no other.
    for path in sorted([place, *inside], key=lambda p: ("/.tessel-" in str(p), p), reverse=True):
        with suppress(OSError):
            text = path.read_bytes() if path.is_file() else b""
            found |= dict.fromkeys(WORD.findall(text), os.path.relpath(path, place))
    return found
