"""Values that say which attempt of which call made them, and from what.

A mark reads `CALL:TRUTH~NONCE`. The truth depends only on the call and on its inputs' truths, so it
must equal the oracle's. The nonce is new on every attempt, and each attempt logs the marks that it
read, so the whole ancestry of anything that a script sees can be traced.

A task that writes a log cannot run ahead of its call. So with *dated* nonces, which hold the run
and the time, attempts print their events instead. Those that are discarded then leave no trace.
An *unlogged* job has neither nonces nor events, so that a task can be made again just as it was.

Settings come from the environment, because an argument that changed would stop a resume.
"""

import hashlib
import json
import os
import re
import time

MARK = re.compile(r"(\d+):[0-9a-f]{12}~([0-9a-f]{12})")
LONG_SECONDS = 1
_PRINTED = re.compile(r"^attempt (\d+:\w{12}~(\w{2})(\w{10})) (.*)\n", re.MULTILINE)
_DATED_MS = 16**10


def setting(key):
    # A variable that a task's code names in full counts as part of that code on a resume.
    return os.environ[f"PROMISES_{key}"]


def open_log(kind):
    """Return a descriptor of this machine's part of the history, if one is kept."""
    folder, job, run = map(setting, ("HISTORY", "JOB", "RUN"))
    if not folder:
        return os.open(os.devnull, os.O_WRONLY)
    os.makedirs(folder, exist_ok=True)
    flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
    return os.open(f"{folder}/{job}-{run}-{kind}.jsonl", flags, 0o666)


def note_in(log, kind, **fields):
    event = {"kind": kind, "time": time.time(), "job": setting("JOB"), "run": int(setting("RUN"))}
    os.write(log, f"\n{json.dumps(event | fields)}".encode())


def note(kind, **fields):
    note_in(log := open_log(kind), kind, **fields)
    os.close(log)


def is_oracle():
    return setting("RUN") == "0"


def without_nonces(text):
    return re.sub(r"~[0-9a-f]{12}", "", text)


def attempt(call, inputs, seconds=0):
    """Log an attempt that has read `inputs`, spend its time, and return its mark."""
    truth = hashlib.sha256(without_nonces(f"{call} {inputs}").encode()).hexdigest()[:12]
    mark = f"{call}:{truth}~{_nonce(truth)}"
    if setting("NONCES") == "dated":
        print("attempt", mark, json.dumps([seconds, inputs]))
    elif setting("NONCES") != "unlogged":
        note("attempt", mark=mark, inputs=inputs, seconds=seconds)
    if not setting("HISTORY"):
        print("task", mark, *inputs)
    if seconds >= LONG_SECONDS:
        note("long")
    if seconds and not is_oracle():  # The oracle need not wait.
        time.sleep(seconds)
    return mark


def _nonce(truth):
    if setting("NONCES") == "dated":
        return f"{int(setting('RUN')):02x}{int(time.time() * 1000) % _DATED_MS:010x}"
    return os.urandom(6).hex() if setting("NONCES") == "random" else truth


def printed_attempts(text, printed_at):
    """Yield the events of the attempts that a job with dated nonces has printed."""
    for mark, run, at, rest in _PRINTED.findall(text):
        seconds, inputs = json.loads(rest)
        when = printed_at - (printed_at * 1000 - int(at, 16)) % _DATED_MS / 1000
        event = {"mark": mark, "run": int(run, 16), "time": when}
        yield event | {"seconds": seconds, "inputs": inputs}


def pack(mark, size):
    """Return `size` bytes, every one of which depends on the mark."""
    block = hashlib.shake_128(mark.encode()).digest(min(size, 4093))
    return (f"{mark} {size}\n".encode() + block * (size // len(block) + 1))[:size]


def unpack(data):
    """Return the mark and size in packed bytes, or a word that no oracle gives."""
    data = bytes(data)
    heading = data[:80].partition(b"\n")[0].decode("latin-1")
    mark, _, size = heading.partition(" ")
    return heading if size == str(len(data)) and pack(mark, len(data)) == data else "torn"


def unpack_all(data):
    """The same for any number of packs, one after another."""
    headings, rest = [], memoryview(data)
    while rest:
        size = bytes(rest[:80]).partition(b"\n")[0].rpartition(b" ")[2]
        size = max(int(size), 1) if size.isdigit() else len(rest)
        headings.append(unpack(rest[:size]))
        rest = rest[size:]
    return " ".join(headings)
