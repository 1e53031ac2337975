"""Runs an ensemble of the ocean model, and plots its mean sea level and its spread.

    TWINSTEP_TOKEN=... python3 ensemble.py [PICTURE]
"""

import sys

import matplotlib.pyplot as plt
import numpy as np
import xarray as xr

import twinstep

BATCH, MEMBERS, STEPS, NX, NY = "ensemble", 64, 20_000, 48, 32


def sea_level(state: bytes) -> xr.DataArray:
    """A state is a header of 32 bytes, then sea level and two currents, south to north."""
    return xr.DataArray(np.frombuffer(state, "<f4", NY * NX, offset=32).reshape(NY, NX), dims=("y", "x"))


jobs = [twinstep.Job(f"m{seed:03}", "ocean", STEPS, f"nx={NX} ny={NY} seed={seed} wind=100") for seed in range(MEMBERS)]
with twinstep.Client() as client:
    client.submit(BATCH, jobs)  # a second run finds the batch, and only plots it
    if client.wait(BATCH).accepted < MEMBERS:
        sys.exit(f"Some members are missing: see `twinstep results {BATCH}`.")
    members = {name: sea_level(state) for name, state in client.outputs(BATCH)}
h = xr.concat(members.values(), "member").assign_coords(member=list(members))

figure, (left, right) = plt.subplots(1, 2, figsize=(10, 3.4), sharey=True, layout="constrained")
h.mean("member").plot(ax=left, cmap="RdBu_r", center=0, cbar_kwargs={"label": "model units"})
h.std("member", ddof=1).plot(ax=right, cmap="viridis", vmin=0, cbar_kwargs={"label": "model units"})
left.set(title="Mean sea level", xlabel="west to east", ylabel="south to north", aspect="equal")
right.set(title="Spread (standard deviation)", xlabel="west to east", ylabel="", aspect="equal")
figure.suptitle(f"{h.sizes['member']} members after {STEPS:,} steps")
figure.savefig(sys.argv[1] if len(sys.argv) > 1 else "ensemble.png", dpi=100)
