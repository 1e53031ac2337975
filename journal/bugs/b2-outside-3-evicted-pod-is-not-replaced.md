# Kubernetes did not replace an evicted worker

Ids: b2-outside-3
State: fixed
Found by: an independent test of what the code assumes of other systems, on 88c8937c

## How it showed

With jobs waiting, a worker exited 0 on SIGTERM and on a cloud's notice. By its documents, Kubernetes counts such a pod as a completion, so each eviction shrank the fleet.

## Cause

A Job's policy sees only pods that fail.

## Fix

`worker --stopped-status N` sets the status after a signal or a notice. The manifest gives 75, and has the Job ignore that.

## Test

`TestScripts/rented` in `cmd/twinstep` failed first. The find's script passes with that flag, for SIGTERM and for a notice. Nothing was run on Kubernetes.

## Cost

One more flag.

## What else was tried or weighed

Another default status would break scripts that expect the documented 0. The image has no shell that could change the status.
