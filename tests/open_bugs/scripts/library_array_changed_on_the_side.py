#: Wrong answers
#: A change to an installed library is missed if it is made on the side, by a task or by a call whose result is used, and
#: lies in an array of over 64 items or of other things than numbers, in a smaller one whose values a task's routine
#: computes, in a place that is filled like a cache, or in compiled code whose setter has no getter and takes more than
#: one number. So is any that is made on the side before `import tessel`. Make it in the script, in a statement of its own.
#: Shows: another stdout: exit status 0
"""A routine of a made-up library keeps its parameter in an array."""

import sys
import tempfile
from pathlib import Path

from tessel import task, untracked

folder = Path(untracked(tempfile.mkdtemp(dir=".."))).resolve() / "site-packages"
folder.mkdir()
(folder / "glacier.py").write_text(
    "import numpy\nP = numpy.zeros(99)\ndef fit(x):\n    P[0] = x\n    return x\ndef flow():\n    return float(P[0])\n"
)
sys.path.append(str(folder))
import glacier  # noqa: E402

print(glacier.fit(2.0), task(lambda: glacier.flow())())
