#: Wrong answers
#: A task's exception holds a copy of a closure variable if another closure of that function was called first, so a handler's
#: repair is lost. Repair the original.
#: Shows: another stdout: exit status 0
"""It passes for the first closure that is called."""

from tessel import task


def make(settings):
    @task
    def step():
        raise ValueError(settings)

    return step


cases = [{"fails": 0} for _ in range(2)]
for step in [make(case) for case in cases]:
    try:
        step()
    except ValueError as error:
        error.args[0]["fails"] += 1
print(cases)
