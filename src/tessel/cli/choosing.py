"""Finding the job that a user means."""

import os
import re
from collections.abc import Callable

from tessel.cli.survey import SHORT_ID, JobState
from tessel.protocol.wording import harmless
from tessel.system.errors import ClusterError

JOB_HELP = "its name, its script (such as study.py), or the start of its id"
_SHORTEST_ID = 4  # So that a script's argument, typed without quotes, is not taken for an id.
_MOST_LISTED = 10


def matching(text: str, jobs: list[JobState], *, loosely: bool = False) -> list[JobState]:
    """Return the jobs that fit best, and this user's and folder's alone if there are any.

    Loosely, any part of a name or start of an id fits. That is for commands that only look.
    For the others, the path of a file stands for that script, and for none of its namesakes.
    """
    part, (file, space, arguments) = os.path.normpath(text), text.partition(" ")
    if not loosely and os.path.isfile(text):
        part = os.path.realpath(text)
    elif not loosely and (file.startswith(("./", "../")) or os.path.isfile(file)):
        part = os.path.realpath(file) + space + arguments
    # A default name is the script's whole path, quoted if need be, and then its arguments.
    script = re.compile(rf"^(?:/\S*?|'/[^']*?|'?)(?:^|/|(?<=')){re.escape(part)}'?(?: |$)")
    tests: list[Callable[[JobState], object]] = [
        lambda job: job.name == text,
        lambda job: len(text) >= _SHORTEST_ID and job.id.startswith(text.lower()),
        lambda job: script.match(job.name),
        lambda job: loosely and (part in job.name or job.id.startswith(text.lower())),
    ]
    for test in tests if text or loosely else []:
        if found := list(filter(test, jobs)):
            found = [job for job in found if job.is_ours] or found
            return [job for job in found if job.folder == os.getcwd()] or found
    return []


def only_one(text: str, found: list[JobState]) -> JobState:
    if not found:
        raise ClusterError(f"no unfinished job matches {text!r}; see `tessel jobs`")
    if len(found) > 1:
        listed = found[:_MOST_LISTED]
        lines = [
            f"\n  {job.id[:SHORT_ID]}  {job.short_name}  {harmless(job.folder)}" for job in listed
        ]
        raise ClusterError(f"{len(found)} jobs match {text!r}; name one by its id:{''.join(lines)}")
    return found[0]


def running_first(found: list[JobState]) -> list[JobState]:
    """Leave out the jobs that are not running, unless that is all of them."""
    return [job for job in found if job.state == "running"] or found
