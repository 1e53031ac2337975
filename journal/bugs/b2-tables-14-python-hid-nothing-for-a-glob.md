# Python hid nothing for a generator or a set

Ids: b2-tables-14
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

`hide_if_there=Path().glob(...)` sent the files to the workers. Bytes became `b'...'`, and `None` in `env` became a word.

## Cause

Whatever was no list, tuple or mapping was formatted as text.

## Fix

Any collection gives a flag for each item, and a set is sorted. Bytes and paths are decoded. A path as `input` names the file, as for a `Job`. `None` in a mapping and nested collections are refused.

## Test

`test_map_takes_any_collection_for_a_flag_and_leaves_out_no_row_in_silence`, in `python/tests`, failed without the fix. The tester's script passes.

## Cost

None.

## What else was tried or weighed

To refuse generators. They are what `glob` returns.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was tried.
