# A common, harmless `--mca` failed the job

Ids: b2-pipes-3
State: fixed
Found by: an independent test of the jail's fixes, on ee4360d7

## How it showed

`mpirun --mca mca_base_component_show_load_errors 0` was refused. 88c8937c ran it.

## Cause

The list that came with the fix of b2-jail-14 was too short.

## Fix

The list was compared with the names in `ompi_info --all`. It now has more settings for networks, daemons and the loading of components, and each `_base_verbose` is ignored.

## Test

`TestCommonSettingsOfOpenMPIAreIgnored` in `internal/sandbox/jail/mpi` fails without the fix. The case that showed the bug passes.

## Cost

A setting that is not on the list is still refused. It takes effect in programs that are captured from now on.

## Attempt to break it

An independent tester: Its script was run again, and passes. A run with btl_base_verbose and mpi_param_check gave the native output.
