#: Wrong answers
#: An exception that a task returns loses its traceback. Return `traceback.format_exc()` with it.
#: Shows: another stdout: exit status 0
import traceback

from tessel import task


@task
def member(count):
    try:
        return 1 / count
    except ZeroDivisionError as error:
        return error


print([each.name for each in traceback.extract_tb(member(0).__traceback__)])
