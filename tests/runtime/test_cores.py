"""How one node shares its cores and memory between jobs."""

from collections import Counter, deque

from tessel.node.cores import Booking, Cores, Tenant


class Node:
    """Units end in the order in which they started."""

    def __init__(self, cores, memory=100):
        self.cores, self.running = Cores(cores, memory), deque()

    def job(self, user, units, cores=1, memory=0):
        tenant = Tenant(user, lambda booking: self.running.append((tenant, booking)))
        self.cores.tenants.append(tenant)
        for _ in range(units):
            self.cores.enqueue(tenant, Booking(None, cores, memory))
        return tenant

    def finish(self, units):
        for _ in range(units):
            self.cores.release(*self.running.popleft())
            self.cores.fill()
            assert sum(booking.cores for _, booking in self.running) <= self.cores.cores
            assert sum(booking.memory for _, booking in self.running) <= self.cores.memory


def test_cores_are_shared_by_user_and_then_by_job():
    node = Node(12)
    jobs = [node.job(user, 100) for user in ("ada", "ada", "ada", "bo")]
    node.finish(24)
    assert [job.running_cores for job in jobs] == [2, 2, 2, 6]
    assert [node.cores.share(job) for job in jobs] == [2, 2, 2, 6]


def test_a_job_gets_what_the_others_leave():
    node = Node(8)
    small, large = node.job("ada", 1), node.job("bo", 100)
    assert (small.running_cores, large.running_cores) == (1, 7)
    assert (node.cores.share(small), node.cores.share(large)) == (4, 7)


def test_more_users_than_cores_take_turns():
    node, turns = Node(2), Counter()
    for user in range(30):
        node.job(str(user), 100)
    node.finish(2)  # The first user's, from before the others came.
    for _ in range(300):
        turns[node.running[0][0].user] += 1
        node.finish(1)
    assert list(turns.values()) == [10] * 30


def test_a_wide_task_does_not_starve_among_narrow_ones():
    node = Node(8)
    node.job("ada", 100)
    wide = node.job("bo", 1, cores=8)
    node.finish(16)
    assert not wide.queue


def test_a_withdrawn_wide_task_holds_nothing_back():
    node = Node(4)
    node.job("ada", 1)
    wide = node.job("bo", 1, cores=4)
    narrow = node.job("bo", 3)
    assert narrow.running_cores == 0
    node.cores.release(wide, wide.queue[0])
    node.cores.fill()
    assert narrow.running_cores == 3


def test_claims_on_memory_limit_what_runs():
    node = Node(8, memory=100)
    job = node.job("ada", 10, memory=40)
    assert job.running_cores == 2
    node.finish(10)
    assert node.cores.busy_cores == 0


def test_cores_are_shared_in_proportion_to_claims():
    node = Node(12)
    jobs = [node.job(user, 100) for user in ("ada", "bo", "cy")]
    for job, claim in zip(jobs, (6, 2, 4), strict=True):
        job.claim = claim
    node.finish(36)
    assert [job.running_cores for job in jobs] == [6, 2, 4]
    assert [node.cores.share(job) for job in jobs] == [6, 2, 4]
