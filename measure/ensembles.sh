#!/bin/bash
# Times `exec` for a script that imports xarray, for 3,000 trivial members, and for a table of 100,000.
# Its arguments go to submission.py. It needs a C compiler, and Debian's python3-xarray, python3-scipy and python3-netcdf4.
set -euo pipefail
measure=$(realpath "$(dirname "$0")")/submission.py
lab=$(mktemp -d)
trap 'rm -rf "$lab"' EXIT
cd "$lab"
cat >months.py <<'END'
import sys
import numpy as np, xarray as xr
from scipy.integrate import solve_ivp
k = int(sys.argv[1])
sol = solve_ivp(lambda t, v: [-0.1 * k * v[0] + np.sin(t), v[0] - v[1]], (0, 50), [1, 0], t_eval=np.linspace(0, 50, 365))
days = np.arange("2001-01-01", "2002-01-01", dtype="datetime64[D]").astype("datetime64[ns]")
xr.Dataset({"sst": ("time", sol.y[0])}, coords={"time": days}).groupby("time.month").mean().to_netcdf("out.nc")
END
echo "xarray: submitted_s should be at most 10, and then 2"
"$measure" "$@" -- -- /usr/bin/python3 months.py '{1..3}'

echo 'int puts(const char *); int main(int count, char **arg) { return puts(arg[1]) < 0; }' | cc -O2 -o model -xc -
echo "3,000 members: ended_s should be at most 15"
"$measure" "$@" -- -- ./model '{1..3000}'

{ echo name,kappa; seq 100000 | sed 's/.*/m&,0.&/'; } >members.csv
echo "100,000 members: submitted_s should be at most 30"
"$measure" "$@" --only-submit -- --table members.csv -- ./model '{kappa}'
