"""A job that has begun must not start again unasked, since its done tasks may give other values."""

from tessel.head.admissions import Admissions
from tessel.head.roster import Roster
from tessel.protocol.heads import Fenced, Job, OpenJob
from tessel.records.jobs import Jobs
from tessel.records.store import StoreUnavailable


async def check_not_begun(
    request: OpenJob, records: Jobs, roster: Roster, admissions: Admissions
) -> None:
    """Raise Fenced if the job has results that this run would not find."""
    claim = await records.find(request.name, request.user, request.account)
    if request.runner and not await records.has_job(claim):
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
    own = (job for job in roster.jobs_heard_of() if admissions.tag_of(job) == request.account)
    for job_id in await records.forgotten(request, own):
        if not request.fresh:
            raise Fenced(
                "the heads have lost the records of this job, and the nodes still hold its"
                " results. Going on would run done tasks again. Restore the heads' latest"
                f" records, or run `tessel discard --any-user {job_id[:8]}` and then the same"
                " command."
            )
        await records.cancel(job_id, 0, discard=True)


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
