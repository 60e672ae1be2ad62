"""What `--check` makes of values that tasks keep in cached properties."""

from tests.support.scripts import CHECK, SCRIPT, write_files


def test_a_task_may_update_a_property_that_a_task_has_filled(tmp_path):
    script = """
        import functools, numpy, tessel
        class Grid:
            work = functools.cached_property(lambda self: numpy.zeros(2))
        grid = Grid()
        @tessel.task
        def step():
            grid.work += 1
        step(), step()
    """
    write_files(tmp_path, {SCRIPT: script})
    outcome = CHECK.run(tmp_path)
    assert outcome.status == 0 and "found no faults" in outcome.stderr, str(outcome)
