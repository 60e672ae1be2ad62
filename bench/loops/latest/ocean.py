"""Oceanographer: 240 drifter releases appended to one netCDF4 file, and a running density map.

Work 1882 s, critical path 25 s, achievable on 32 slots 58.8 s.
"""

import os, time
import numpy as np
from netCDF4 import Dataset
from tessel import task

SCALE = float(os.environ.get("SCALE", "1"))


@task
def advect(config):
    rng = np.random.default_rng([config["site"], config["month"]])
    time.sleep(min(rng.lognormal(1.95, 0.5), 25) * SCALE)
    return rng.normal([0.02, 0], 0.1, (50, 100, 2)).sum(0) + [config["site"] * 0.2, 0]


config = {"dt": 3600}
density = np.zeros((20, 20))
with Dataset("drifters.nc", "w", format="NETCDF3_64BIT_OFFSET") as nc:
    nc.createDimension("release", None)
    nc.createDimension("particle", 100)
    lon = nc.createVariable("lon", "f4", ("release", "particle"))
    lat = nc.createVariable("lat", "f4", ("release", "particle"))
    k = 0
    for site in range(20):
        config["site"] = site
        for month in range(1, 13):
            config["month"] = month
            xy = advect(config)
            assert np.isfinite(xy).all(), "particles left the grid"
            lon[k, :] = xy[:, 0]
            lat[k, :] = xy[:, 1]
            density += np.histogram2d(xy[:, 0], xy[:, 1], 20, [[-3, 8], [-3, 3]])[0]
            k += 1
        nc.sync()
        print("site", site, "beached:", int((lon[k - 12 : k] > 4).sum()))
np.save("density.npy", density)
