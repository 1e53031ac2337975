"""Heat spreads over a plate; then its spectrum and its leading modes are taken."""
import sys
import numpy as np

steps = int(sys.argv[1])
plate = np.random.default_rng(7).random((400, 400))
for step in range(steps):
    around = np.roll(plate, 1, 0) + np.roll(plate, -1, 0) + np.roll(plate, 1, 1) + np.roll(plate, -1, 1)
    plate = plate + 0.2 * (around - 4 * plate) + 1e-4 * np.sqrt(plate)
    if step % 100 == 0:
        print(step, plate.mean(), np.fft.rfft2(plate)[1, 1])
np.savez("plate.npz", plate=plate, modes=np.linalg.svd(plate[:100, :100], compute_uv=False))
