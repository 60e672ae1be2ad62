#: Wrong answers
#: A written list's members come back as new objects, if the script knows them only by a weak key or `id`. Keep a reference.
#: Shows: another stdout: exit status 0
"""The script has notes on the members of a list, by a weak key and by `id`. A task writes the list.

The members come back as new objects, so the notes are gone. It passes with `kept = members[:]`
before the call.
"""

import weakref

from tessel import ReadWrite, task


class Member:
    def __init__(self, tas):
        self.tas = tas


@task
def step(members: ReadWrite[list]):
    for member in members:
        member.tas += 1


members = [Member(287.0), Member(289.0)]
weights = weakref.WeakKeyDictionary({members[0]: 0.25})
excluded = {id(members[1])}
step(members)
print(
    [weights.get(each, 1.0) for each in members],
    [each.tas for each in members if id(each) not in excluded],
)
