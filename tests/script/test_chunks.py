"""No depth of the stack makes calls slow, in the script or in a task."""

from tests.support.scripts import SCRIPT, write_files

SOURCE = """
    import resource
    from tessel import task

    def leaf():  # Its frame is the larger, so at some depth it is the first that does not fit.
        a = b = c = d = e = f = g = h = i = j = k = l = m = n = o = p = None

    def faults_at(depth):
        if depth:
            return faults_at(depth - 1)
        before = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
        for _ in range(2000):
            leaf()
        return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - before

    def most_faults():
        return max(map(faults_at, range(600)))

    print(most_faults(), task(most_faults)())
"""


def test_a_loop_at_a_chunks_edge_maps_no_chunk_for_each_call(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: SOURCE})
    outcome = cluster.runner.run(tmp_path)
    in_script, in_task = map(int, outcome.stdout.split())
    assert in_script < 1000 and in_task < 1000, str(outcome)
