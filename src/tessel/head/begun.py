"""A job that has begun must not start again unasked, since its done tasks may give other values."""

from tessel.head.admissions import Admissions
from tessel.head.roster import Roster
from tessel.protocol.heads import Fenced, Job, OpenJob
from tessel.records.jobs import Jobs
from tessel.records.store import StoreUnavailable


async def check_not_begun(
    request: OpenJob, records: Jobs, roster: Roster, admissions: Admissions
) -> bool:
    """Raise Fenced if the job has results that this run would not find.

    Return False if the run must first say what it remembers.
    """
    claim = await records.find(request.name, request.user, request.account)
    if is_new := request.runner and not await records.has_job(claim):
        if not await roster.has_gathered():  # A head cannot tell that its own disk is old.
            raise StoreUnavailable(
                "a job needs two nodes, and they have yet to say which jobs they hold;"
                f" {roster.live_count} are up"
            )
        if not request.fresh and any(_is_twin(job, request) for job in await records.unfinished()):
            raise Fenced(
                "you began this job with another credential, or with the cluster's key, and it is"
                " unfinished. Going on would run done tasks again. To resume it, have the owner let"
                " you in as before. To start again, have the owner `tessel discard --any-user` it,"
                " or add --fresh."
            )
    own = [job for job in roster.jobs_heard_of() if admissions.tag_of(job) == request.account]
    for job_id in await records.forgotten(request, own):
        if not request.fresh:
            raise _lost(job_id)
        await records.cancel(job_id, 0, discard=True)
    if not is_new or request.fresh:
        return True
    strays = {*own} - {job.id for job in await records.unfinished()} if own else ()
    if (remembered := request.remembered) is None:
        return roster.has_heard_all and not strays
    if remembered and await records.is_unknown(remembered):
        if remembered in strays:
            raise _lost(remembered)
        if not roster.has_heard_all:
            raise Fenced(
                "you began this job on a cluster in this directory, and the heads have lost the"
                " records of it. Nodes that are down may hold its results. Restore the heads'"
                " latest records, or add --fresh to run done tasks again."
            )
    return True


def _lost(job_id: str) -> Fenced:
    return Fenced(
        "the heads have lost the records of this job, and the nodes still hold its results. Going"
        " on would run done tasks again. Restore the heads' latest records, or run"
        f" `tessel discard --any-user {job_id[:8]}` and then the same command."
    )


def _is_twin(job: Job, request: OpenJob) -> bool:
    """Whether it is the same person's job of the same command, under other terms of admission."""
    names = {request.user}
    if not job.account:
        names.add(request.login)
    if not request.account:
        names.add(str(request.uid))
    if job.kept or job.account == request.account or job.user not in names:
        return False
    is_here = job.folder is None or (request.folder and job.folder.path == request.folder.path)
    return bool(is_here) and (job.title or job.name) == request.title
