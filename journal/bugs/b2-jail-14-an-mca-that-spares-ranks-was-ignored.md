# `mpirun` killed the ranks that an `--mca` told it to spare

Ids: b2-jail-14
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

A farm of tasks gave `--mca orte_abort_on_non_zero_status 0`. One task failed, and the other was killed on day 2 of 4.

## Cause

Every `--mca` without "env" in its name was taken for a choice of network.

## Fix

That setting is followed. Those on a list, which gives the reasons, are ignored. Any other fails the job by name.

## Test

`TestASettingOfOpenMPIIsFollowedOrHarmlessOrRefused` in `internal/sandbox/jail/mpi` fails without the fix.
The tester's script passes.

## Cost

A harmless setting that the list lacks must be left out. It takes effect in programs that are captured from now on, since a program holds its own launcher and library.

## Attempt to break it

An independent tester: Spared ranks give the status of real Open MPI. The list of harmless settings was compared with ompi_info, and a common one that ran at 88c8937c is now refused (b2-pipes-3).
