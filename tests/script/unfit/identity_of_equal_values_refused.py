from tessel import task

MISSING = -999.0


@task
def is_gap(value):
    return value is MISSING


print(is_gap(MISSING))
