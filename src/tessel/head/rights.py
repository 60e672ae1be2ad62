"""What an admitted account may say to a head, and hear from it. All else is the owner's alone."""

from msgspec.msgpack import encode
from msgspec.structs import replace

from tessel.protocol import heads as wire
from tessel.protocol.accounts import Account, Admission, revoked
from tessel.protocol.framing import ProtocolError

_LONGEST_SURVEY_SECONDS = 60.0
_MOST_CORES = 2**40
_MOST_JOB_BYTES = 2**17  # The owner must still be able to list the jobs.


def allowed_question(admission: Admission, question: wire.Question) -> wire.Question:
    """Return the question in the account's own name, or raise Fenced."""
    account = admission.account
    match question:
        case wire.Survey(_, seconds) if 0 <= seconds <= _LONGEST_SURVEY_SECONDS:
            return question
        case wire.ReadLedger(job_id, first) if account.owns(job_id) and first >= 0:
            return question
        case _ if admission.is_revoked:
            raise wire.Fenced(revoked(account))
        case wire.OpenJob() if len(encode(question)) > _MOST_JOB_BYTES:
            raise wire.Fenced("the job's name is too long")
        case wire.OpenJob() if account.ids and not account.user.isdecimal():
            return replace(question, user=account.user, account=account.tag, login=account.user)
        case wire.FindJob() | wire.ListJobs() | wire.OpenJob():
            return replace(question, user=account.user, account=account.tag)
        case wire.Append(job) | wire.CheckEpoch(job) | wire.FinishJob(job) if account.owns(job.id):
            return question
        case wire.Fold(job) if account.owns(job.id):
            return replace(question, is_doubted=True)
        case wire.CancelJob(job_id) | wire.AskSecret(job_id) if account.owns(job_id):
            return question
    raise wire.Fenced(f"{account.user} may act only on its own jobs")


def allowed_message(admission: Admission, message: wire.ToHead) -> wire.ToHead:
    """Return the message in the account's own name, or raise ProtocolError."""
    account = admission.account
    match message:
        case wire.Ask() | wire.Watch():
            return message
        case wire.JobReport(job) if account.owns(job.id) and not admission.is_revoked:
            return message
        case wire.Demand(_, needs, claims) if not admission.is_revoked:
            figures = needs.cores, needs.width, *claims.values()
            if all(0 <= figure <= _MOST_CORES for figure in figures):
                return replace(message, user=account.user)
    raise ProtocolError(f"{account.user} may not send this {type(message).__name__}")


def allowed_answer(account: Account, answer: wire.Answer) -> wire.Answer:
    """Leave out all that is about others' jobs."""
    if not isinstance(answer, wire.Overview):
        return answer

    def own(ids: list[str]) -> list[str]:
        return list(filter(account.owns, ids))

    def without_others(status: wire.NodeStatus) -> wire.NodeStatus:
        jobs = {job: status.jobs[job] for job in own(list(status.jobs))}
        return replace(status, jobs=jobs, orphaned=own(status.orphaned), problem="")

    return replace(
        answer,
        jobs=answer.jobs and [view for view in answer.jobs if view.job.account == account.tag],
        nodes=[replace(view, status=without_others(view.status)) for view in answer.nodes],
        strays=own(answer.strays),
        stored=own(answer.stored),
    )
