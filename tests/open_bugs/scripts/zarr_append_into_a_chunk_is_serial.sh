#: Hangs, crashes, stopped jobs and slowness
#: The script appends to a Zarr store, of which calls get an earlier, lazy dataset. The append fills up a chunk, or the array has over 1,024,
#: or the library is Zarr 2. The run starts again with all calls in the script, and a notebook's cell fails. Call `load()` on the dataset.
#: Shows: in the script: [1-9]
. "$(dirname "$0")/job.bash"
"$PYTHON" -c 'import xarray, zarr' || needs "xarray and Zarr"
cat > s.py <<P
import os, sys, numpy as np, xarray as xr, tessel
def year(value): return xr.Dataset({"tas": (("t", "x"), np.full((2, 6), value))})
year(0.0).to_zarr("f.zarr", consolidated=False, encoding={"tas": {"chunks": (8, 6)}})
spin_up = xr.open_dataset("f.zarr", engine="zarr", consolidated=False)${CONTROL:+.load()}
@tessel.task
def run(spin_up, member): return float(spin_up.tas.isel(t=-1).mean()) + member, os.getpid()
here = 0
for _ in range(2):
    results = [run(spin_up, member) for member in range(3)]
    year(np.mean([value for value, _ in results])).to_zarr("f.zarr", append_dim="t", consolidated=False)
    here += sum(pid == os.getpid() for _, pid in results)
print(here)
P
finishes s.py > ../out 2> ../err
verdict "$(cat ../out)" "calls in the script: $(cat ../out)"
