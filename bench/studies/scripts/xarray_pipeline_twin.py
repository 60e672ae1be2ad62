import sys
from pathlib import Path

import twins
import xarray_pipeline as study

if __name__ == "__main__":
    size, seed = map(int, sys.argv[1:3])
    Path("regridded").mkdir(exist_ok=True)
    members = [[study.paths(member, year) for year in study.YEARS] for member in range(size)]
    with twins.workers() as run:
        run(study.regrid, [(*pair, seed % 10 / 20) for pairs in members for pair in pairs])
        climatologies = run(
            study.climatology, [([pair[1] for pair in pairs],) for pairs in members]
        )
    study.publish(climatologies, "ensemble.zarr")
    study.report()
