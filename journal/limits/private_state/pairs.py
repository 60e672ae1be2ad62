"""`pairs.py FORM wrong` and `pairs.py FORM twin` differ only where `is_wrong` is used."""

import functools
import sys
from pathlib import Path

from tessel import sync, task

sys.path.append(str(Path(__file__).with_name("site-packages")))
import firn

form, is_wrong = sys.argv[1], sys.argv[2] == "wrong"
core, archive = firn.Core(), functools.cache(lambda: firn.Archive())

if form == "cache":
    areas = [task(lambda cell: firn.area(cell))(cell) for cell in range(4)]
    print(firn.mean_area(9) if is_wrong else firn.area(9), areas)
elif form == "script" and is_wrong:
    print(firn.number("salt"), task(lambda: firn.number("dust"))())
elif form == "script":
    print(firn.header(__file__), task(lambda path: firn.header(path))(__file__))
elif form == "scratch":
    stresses = sync([task(lambda drag: firn.stress(drag))(drag) for drag in range(4)])
    print(firn.stress(9, memory=is_wrong), stresses)
elif form == "compiled":
    log = sync(task(lambda: firn.log_gamma(-0.5))())
    print(firn.gamma_of(log, is_signed=is_wrong))
elif form == "object":
    found = sync([task(lambda year: archive().find(year))(year) for year in range(4)])
    print(archive().find(9, among=1 + is_wrong), found)
elif form == "pickle" and is_wrong:
    print(core.depth(9), task(lambda core: core.depth(1))(core))
elif form == "pickle":
    print(core.header(__file__), task(lambda core, path: core.header(path))(core, __file__))
