# A job read the outputs that an alarm had moved aside

Ids: b2-clients-14
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

A job with `--file in=runs` found four members for two, and `report` said yes.

## Cause

`runs/.stale-*` was packed with the folder.

## Fix

Whatever reads a directory for a job leaves out the names that twinstep makes beside outputs. It goes by their exact forms: a prefix would also have dropped a lab's `.stale-notes`, and the `.twinstep-links` of an output.
The first try changed only the packing. The run outside the jail still got the hidden folders, so the comparison failed. `verify --input` passes over those names too, unless a job had them.

## Test

`TestNoJobIsGivenWhatTwinstepKeepsBesideOutputs` in `cmd/twinstep` fails on 88c8937c. The script that first showed the bug passes.

## Cost

A job that is meant to read such a folder must be given it by name. A batch that an earlier release submitted with those names counts as another batch if it is submitted again.

## Attempt to break it

An independent tester: The first script passes, but a job with --include, or with no flag, still reads what was moved aside (b2-downloads-4). A lab's own file whose name ends in .incomplete- and a date is now left out in silence (b2-downloads-1), and verify passes such a file though no job had it (b2-downloads-10).
