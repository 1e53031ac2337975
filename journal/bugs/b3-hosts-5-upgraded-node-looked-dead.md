# A node that waited for the others to upgrade looked dead

Ids: b3-hosts-5
State: fixed
Found by: an independent test of upgrades, on 810e1c4c

## How it showed

`cluster status` showed the first upgraded node as `unreachable`, though it ran and waited for the others.

## Cause

A node opened its port only once all had the new version.

## Fix

While it waits, it refuses every call with the nodes that are missing. `cluster status` shows that as `recovering`.

## Test

`TestANodeThatWaitsToUpgradeSaysForWhom`, in `internal/coordinator`. The tester's script, with a real older release, failed before the fix.

## Cost

Anybody who reaches the port learns that an upgrade is under way, and its data format. The build's name is not shown, since no token can be checked yet.

## What else was tried or weighed

Our first version answered every request with a refusal. Reading showed two harms. A worker takes any answer to `/livez` for a node of another version, and leaves once most nodes give one, though the upgrade can still be taken back.
And a passing `/livez` would end Kubernetes's startup probe before a long conversion. So probes still get no answer.

An independent reading found no fault: the port is free again before the node opens it for good, and a port that is taken gives its own error.
