#: Wrong answers
#: Only a late call of a task adds to a library's registry: a media type, a colour, a colormap, a YAML representer or a file system.
#: Or it sets Matplotlib's epoch. The script and later tasks miss that. Do it in the script.
#: Shows: another stdout: exit status 0
"""A new entry passes for one that the library makes as it starts."""

import mimetypes

from tessel import sync, task


@task
def prepare(member):
    if member == 3:
        mimetypes.add_type("x/y", ".zzz")


sync([prepare(member) for member in range(5)])
print(mimetypes.guess_type("a.zzz"))
