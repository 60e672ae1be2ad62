"""Shared memory that a task makes is no file of the job's."""

from tests.promises.snippets import run


def test_memory_that_is_allocated_as_by_a_data_loader_stays_shared(cluster, tmp_path):
    body = """
        from multiprocessing.shared_memory import SharedMemory

        @task
        def load():
            made = SharedMemory(create=True, size=8)
            os.posix_fallocate(made._fd, 0, 8)
            os.fchmod(made._fd, 0o640)
            os.pwrite(made._fd, b"a batch!", 0)
            other = SharedMemory(made.name)
            made.unlink()
            return bytes(other.buf)

        print(load())
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert (outcome.status, outcome.stdout) == (0, "b'a batch!'\n"), str(outcome)
    assert "runs again" not in outcome.stderr
