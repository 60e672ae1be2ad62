"""Choosing the kept jobs that a cluster has no more room for."""

from collections import defaultdict

from tessel.protocol import kept
from tessel.protocol.heads import Job, NodeStatus


def surplus(
    jobs: list[Job],
    nodes: list[NodeStatus],
    *,
    are_records_full: bool,
    is_idle: bool = False,
    is_whole: bool = True,
) -> list[Job]:
    """`is_idle` says that no job is running, and `is_whole` that no node is away."""
    by_id = {job.id: job for job in sorted(jobs, key=lambda job: job.opened) if job.kept}
    by_user: defaultdict[str, list[str]] = defaultdict(list)
    for job in by_id.values():
        by_user[job.user].append(job.id)
    dropped = [job for own in by_user.values() for job in kept.too_many(own)]
    if are_records_full:
        dropped += list(by_id)[:1]
    if is_idle and not is_whole:  # The room is unknown, and nobody waits for any.
        return [by_id[job] for job in dropped]
    # A running job needs two nodes with room. While it has them, a full one holds nobody up.
    low = [node for node in nodes if node.room < 0]
    if low and not is_idle and len(nodes) - len(low) < 2:
        nodes, room = low, sum(node.room for node in low)
    else:
        room = sum(max(0, node.room) for node in nodes)
    sizes = {job: sum(node.jobs.get(job, 0) for node in nodes) for job in by_id}
    return [by_id[job] for job in dropped or kept.to_drop(sizes, room)]
