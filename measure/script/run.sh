#!/bin/bash
# A lab's run script. Its argument is the number of steps between two fields.
set -euo pipefail
echo "&run kappa=0.1, steps=$1 /" >input.nml
./sea
cdo -s --no_history -f nc setgrid,r720x360 sst.srv sst.nc
cdo -s --no_history timmean sst.nc mean.nc
gzip -n sst.nc
rm sst.srv
