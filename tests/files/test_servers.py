"""A server reads the disk, and not a task's own files."""

import socket

from tests.promises.snippets import run


def test_a_line_that_talks_to_a_server_is_named_once_if_its_input_is_pending(cluster, tmp_path):
    (tmp_path / "old").write_text("1")
    body = """
        import socket

        @task
        def write(path: tessel.WriteFile):
            open(path, "w").close()

        @task
        def ask(path: tessel.ReadFile):
            socket.create_connection(("127.0.0.1", int(sys.argv[1]))).close()

        ask("old")
        for _ in range(3):
            write("new"), ask("new")
    """
    with socket.create_server(("127.0.0.1", 0)) as server:
        outcome = run(cluster.runner, tmp_path, body, args=[str(server.getsockname()[1])])
    notices = [line for line in outcome.stderr.splitlines() if "talks to a server" in line]
    assert ["its version of new." in line for line in notices] == [True], str(outcome)
