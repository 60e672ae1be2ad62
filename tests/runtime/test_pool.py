"""How a head divides the nodes between jobs."""

import asyncio
from collections import Counter
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tessel.head.grants import Grants
from tessel.head.pool import allocate
from tessel.protocol.heads import Demand, Needs

PLENTY = 10**6


def cluster(count, cores=64):
    return {f"node-{number}": cores for number in range(count)}


def job(user, cores=PLENTY, width=1, avoid=()):
    return Demand(user, Needs(cores, width, list(avoid)), {}, asking=True)


def grant(nodes, jobs):
    """Run one round, and return each job's cores."""
    used = Counter()
    for one, claims in zip(jobs, allocate(nodes, jobs), strict=True):
        one.claims = claims
        used.update(claims)
        assert claims.keys().isdisjoint(one.needs.avoid)
    assert all(cores <= nodes[name] + 1e-9 for name, cores in used.items())
    return [sum(one.claims.values()) for one in jobs]


@pytest.mark.parametrize("count", [2, 50, 800])
def test_thirty_users_get_equal_shares_of_everything(count):
    cores = grant(cluster(count), [job(str(user)) for user in range(30)])
    assert sum(cores) == 64 * count
    assert cores == pytest.approx([64 * count / 30] * 30, rel=0.125)


def test_few_jobs_meet_on_each_node():
    jobs = [job(str(user)) for user in range(30)]
    grant(cluster(800), jobs)
    assert set(Counter(name for one in jobs for name in one.claims).values()) == {4}


def test_jobs_that_arrive_one_by_one_do_not_all_pass_through_the_same_nodes():
    nodes, jobs, seen = cluster(400, 128), [], set()
    for number in range(30):
        jobs.append(job("ada"))
        for cores in 0, 63_000 // (number + 5):
            jobs[-1].needs = Needs(cores, 1, [])
            grant(nodes, jobs)
            seen.update((name, at) for at, one in enumerate(jobs) for name in one.claims)
    met, names = Counter(name for name, _ in seen), sorted(nodes)
    first, last = (sum(map(met.get, part)) for part in (names[:32], names[-32:]))
    assert first == pytest.approx(last, rel=0.25)


def test_shares_are_by_user_and_what_one_leaves_goes_to_the_others():
    jobs = [job("ada"), job("ada"), job("bo"), job("cy", cores=256)]
    assert grant(cluster(100), jobs) == [1536, 1536, 3072, 256]


def test_a_small_job_on_a_large_idle_cluster_stays_on_few_nodes():
    jobs = [job("ada", cores=1)]
    grant(cluster(800), jobs)
    assert len(jobs[0].claims) <= 64


def test_a_newcomer_or_a_death_moves_little_else():
    nodes, jobs = cluster(800), [job(str(user)) for user in range(30)]
    grant(nodes, jobs)
    before = [set(one.claims) for one in jobs]
    del nodes["node-7"]
    jobs.append(job("newcomer"))
    assert grant(nodes, jobs)[-1] == pytest.approx(799 * 64 / 31, rel=0.01)
    assert all(one.claims.keys() <= old for one, old in zip(jobs, before, strict=False))


def test_wide_tasks_get_whole_nodes_in_a_full_cluster():
    nodes, jobs = cluster(40), [job("ada"), job("bo"), job("cy")]
    grant(nodes, jobs)
    jobs.append(job("di", width=64))
    assert grant(nodes, jobs) == [640] * 4
    assert set(jobs[-1].claims.values()) == {64}


def test_a_job_that_can_use_only_some_nodes_gets_its_share_there():
    nodes, jobs = cluster(20), [job("ada")]
    grant(nodes, jobs)
    jobs.append(job("bo", avoid=list(nodes)[:10]))
    assert grant(nodes, jobs) == [640, 640]


@settings(deadline=None, derandomize=True)
@given(
    st.lists(st.sampled_from([1, 4, 48, 64]), min_size=1, max_size=30),
    st.lists(
        st.tuples(
            st.sampled_from("abcd"),
            st.sampled_from([0, 3, 100, PLENTY]),
            st.sampled_from([1, 1, 4, 64]),
        ),
        min_size=1,
        max_size=8,
    ),
)
def test_every_job_gets_something_and_grants_come_to_rest(sizes, needs):
    nodes, jobs = {str(name): size for name, size in enumerate(sizes)}, [job(*n) for n in needs]
    for _ in range(3):
        assert all(grant(nodes, jobs))
    before = [one.claims for one in jobs]
    grant(nodes, jobs)
    assert [one.claims for one in jobs] == before


def test_a_head_that_is_cut_off_from_every_node_takes_no_claims_away():
    async def answers(nodes):
        master, roster = mock.Mock(), mock.Mock(settled=True, working_cores=lambda: nodes)
        Grants(roster).on_demand(master, job("ada"))
        await asyncio.sleep(0.001)  # Timers run in order, and the round's is due already.
        return master.send.call_count

    assert [asyncio.run(answers(cluster(count))) for count in (2, 0)] == [1, 0]
