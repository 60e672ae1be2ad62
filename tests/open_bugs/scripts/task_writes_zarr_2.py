#: Correct scripts that are refused
#: A task that writes Zarr's format 2 is refused over a flag in numcodecs. Run the same command again.
#: Shows: the setting numcodecs
"""Tasks write Zarr stores of format 2, with the default compressor. It passes with `zarr_format=3`."""

import numpy as np
import xarray as xr

from tessel import WriteDir, task


@task
def archive(member: int, store: WriteDir) -> None:
    xr.Dataset({"rain": ("day", np.arange(400.0) * member)}).to_zarr(
        store, mode="w", zarr_format=2, consolidated=False
    )


for member in range(3):
    archive(member, f"m{member}.zarr")
print(
    [
        float(xr.open_zarr(f"m{member}.zarr", chunks=None, consolidated=False).rain.sum())
        for member in range(3)
    ]
)
