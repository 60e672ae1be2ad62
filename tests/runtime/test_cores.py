"""How one node shares its cores and memory between jobs."""

from collections import Counter, deque

from tessel.node.cores import Booking, Cores, Tenant
from tessel.protocol.nodes import Run


class Node:
    """Units end in the order in which they started."""

    def __init__(self, cores, memory=100):
        self.cores, self.running = Cores(cores, memory), deque()

    def job(self, user, units, cores=1, memory=0, seconds=0, claim=0):
        tenant = Tenant(user, lambda booking: self.running.append((tenant, booking)))
        self.cores.tenants.append(tenant)
        self.cores.set_claim(tenant, claim)
        self.add(tenant, units, cores, memory, seconds)
        return tenant

    def add(self, tenant, units, cores=1, memory=0, seconds=0):
        for _ in range(units):
            run = Run(0, 0, [], b"", False, seconds=seconds)
            self.cores.enqueue(tenant, Booking(run, cores, memory))

    def users(self):
        return Counter(tenant.user for tenant, _ in self.running)

    def finish(self, units):
        for _ in range(units):
            self.cores.release(self.running.popleft()[1])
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
    node.cores.release(wide.queue[0])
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
        node.cores.set_claim(job, claim)
    node.finish(36)
    assert [job.running_cores for job in jobs] == [6, 2, 4]
    assert [node.cores.share(job) for job in jobs] == [6, 2, 4]


def test_a_job_that_pauses_gets_its_cores_back_from_long_units():
    node = Node(8)
    solver = node.job("ada", 4, claim=4)
    node.job("bo", 100, seconds=1200, claim=4)
    for second in range(10):
        node.cores.tick(second)
        node.running = deque(sorted(node.running, key=lambda pair: pair[0] is not solver))
        node.finish(4)
        node.cores.tick(second + 0.9)
        assert node.users() == {"bo": 4}
        assert node.cores.within_reach(solver) == 4
        node.add(solver, 6)
        assert node.users() == {"ada": 4, "bo": 4}
        while solver.first():
            node.cores.release(solver.first())


def test_long_units_take_cores_that_stay_unused():
    node = Node(8)
    absent = node.job("ada", 0, claim=4)
    node.job("bo", 100, seconds=1200, claim=4)
    node.cores.tick(2.1)
    assert node.users() == {"bo": 8}
    assert node.cores.within_reach(absent) == 0


def test_short_units_take_unused_cores_at_once():
    node = Node(8)
    absent = node.job("ada", 0, claim=4)
    node.job("bo", 100, seconds=3, claim=4)
    assert node.users() == {"bo": 8}
    node.cores.tick(1)
    assert node.cores.within_reach(absent) == 8
    node.cores.tick(11)  # They were not short after all.
    assert node.cores.within_reach(absent) == 0


def test_a_core_is_kept_for_a_unit_whose_inputs_are_on_their_way():
    node = Node(8)
    reader = node.job("ada", 0, claim=4)
    reader.awaited_cores = 1
    node.job("bo", 100, seconds=1200, claim=4)
    node.cores.tick(60)
    assert node.users() == {"bo": 7}
    node.add(reader, 1)
    assert node.users() == {"ada": 1, "bo": 7}


def test_cores_are_out_of_reach_of_a_job_that_has_waited_in_vain():
    node = Node(8)
    node.job("cy", 1, seconds=1200)
    node.job("bo", 100, seconds=5, claim=4)
    late = node.job("ada", 1, claim=4)
    node.cores.tick(2.1)
    assert node.cores.within_reach(late) == 0
    node.finish(1)
    assert node.cores.within_reach(late) == 8


def test_a_unit_of_unknown_length_is_taken_for_as_long_as_its_jobs_others():
    node = Node(2)
    solver = node.job("ada", 1, claim=1)
    node.job("bo", 100, claim=1)
    node.cores.tick(60)
    node.finish(1)
    node.add(solver, 1)
    assert node.users() == {"ada": 1, "bo": 1}
