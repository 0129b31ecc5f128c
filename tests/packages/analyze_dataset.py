"""Usage: analyze_dataset.py URL

Writes and reads data below the seamfs:// URL with xarray, zarr and dask, of any version.
"""

import sys

import dask
import dask.array
import dask.bag
import fsspec
import numpy as np
import xarray
import zarr


def analyze_dataset(url):
    samples = np.random.default_rng(1).random((24, 500), np.float32)
    dataset = xarray.Dataset({"amplitude": (("trace", "sample"), samples)})
    dataset.chunk(trace=8).to_zarr(f"{url}/line.zarr", mode="w")
    (dataset + 1).chunk(trace=6).to_zarr(f"{url}/line.zarr", mode="w")
    xarray.testing.assert_equal(xarray.open_zarr(f"{url}/line.zarr").load(), dataset + 1)

    array = zarr.open_array(
        f"{url}/array.zarr",
        mode="w",
        shape=samples.shape,
        chunks=(8, 500),
        dtype="f4",
        fill_value=0,
    )
    array[3:10] = samples[3:10]
    expected = np.zeros_like(samples)
    expected[3:10] = samples[3:10]
    with dask.config.set(scheduler="processes", num_workers=1):
        np.testing.assert_array_equal(dask.array.from_zarr(f"{url}/array.zarr").compute(), expected)

    lines = [f"shot {index}\n" for index in range(100)]
    with fsspec.open(f"{url}/logs/shots.txt", "w") as file:
        file.writelines(lines)
    bag = dask.bag.read_text(f"{url}/logs/*.txt", blocksize=256)
    assert bag.compute(scheduler="threads") == lines


if __name__ == "__main__":
    analyze_dataset(sys.argv[1])
