#!/bin/bash
set -e
mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 -np 4 ./plate "$1" 100 | sort > log
gzip -n plate.bin
