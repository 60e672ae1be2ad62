#: Correct scripts that are refused
#: A `try` around a loop of calls, if one fails after the script has gone on.
#: Shows: TooLateToCatch
"""A try around the loop falls back when a member fails."""

from tessel import task


@task
def run(member):
    if member == 2:
        raise ValueError("blew up")
    return member


done = []
try:
    for member in range(5):
        done.append(run(member))
    print(sum(done))
except ValueError:
    print("finished", len(done), "members")
