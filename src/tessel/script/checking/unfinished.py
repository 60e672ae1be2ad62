"""A run line by line, beside an unfinished job of the same command.

It undoes nothing, so it would build on what that job has half done.
"""

import os

from tessel import undo
from tessel.script import transaction
from tessel.script.files.names import shown
from tessel.script.link import JobStopped, print_notice
from tessel.script.start.naming import wanted_by
from tessel.script.start.options import RunOptions


def refuse_if_unfinished(options: RunOptions) -> None:
    job = transaction.job_of(os.getcwd(), wanted_by(options).title)
    if options.keep or not undo.is_open(job):
        return
    if options.fresh:
        undo.discard(job, print_notice)
    elif paths := sorted(undo.changed_paths(job)):
        raise JobStopped(
            f"an unfinished job of this command has changed {shown(paths[0])}, and --sequential and"
            " --check undo nothing. Resume the job without them, or add --keep to go on from the"
            " files as they are"
        )
