# A follower that waited was called stopped, and `release sign` took another build

Ids: b2-known-65b
State: fixed
Found by: an independent reading of the manual

## How it showed

`worker status` said "stopped" of a follower that waited for a release. `release sign` signed a binary with other rules as one of its own version.

## Cause

The status went by the lock of the directory, which a follower gives up between its tries. Builds from outside git all have the version `(devel)`.

## Fix

A follower holds a second lock while it waits, and its state is then `waiting`. If a version does not name one build, `release sign` takes only itself for its own platform.

## Test

`TestAWorkerFollowsItsClusterOnlyToWhatItsKeyHasSignedAndBackAgain` in `cmd/twinstep` checks both. It failed first at the signing, and the status was a known failure.

## Cost

One more file in a follower's directory. A `(devel)` binary for another platform is still taken on trust: the cluster refuses it if its rules differ.

## What else was tried or weighed

Running the binary to ask for its rules works for no other platform either.
