# A node rewrote the directory of another version before it refused it

Ids: checker2-1
State: fixed
Found by: the independent check of the promises, at ace4183 (row D53)

## How it showed

The error said that the data had been left as it was. But both stores had new files, and there was a new file `era`. The old version still started on it, so nothing was lost.

## Cause

The format is kept in the log's store, and was read after the node had opened all its parts for writing.

## Fix

A node first opens that store read-only, and looks at the format. If it cannot read it, it goes on, and the usual checks say why.

## Test

`TestWhatAVersionLeftBehindIsReadOrRefused` now compares every file of a refused directory. It failed without the fix. The checker's script passes.

## Cost

The log's store is opened twice at each start.

## Attempt to break it

An independent tester, on 8c6bdd84, reran the script, which passed. The directories of killed nodes of ace4183 and 7d183a9 were refused, and no file in them changed.
Each of the five files of a follower's log store was also spoilt, cut short and removed. In all 15 cases the node came back as a follower. Nothing was found.
