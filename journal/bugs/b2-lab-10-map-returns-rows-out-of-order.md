# `Client.map` returned rows 1, 10, 11, 12, 2, 3

Ids: b2-lab-10
State: fixed
Found by: an independent test of a lab's week with `exec`, on 88c8937c

## How it showed

`zip(rows, folders.values())` paired results with the wrong rows.

## Cause

The order was that of a JSON object in the memo, which is sorted as text.

## Fix

The memo also lists the members in the command's order, and `map` returns that.

## Test

`test_a_command_is_mapped_over_a_table_and_a_new_row_runs_one_job` in `python/tests` failed first.

## Cost

The memo has each name once more.

## Attempt to break it

An independent tester: The original script passes. Calls into one folder with the rows reversed, and then with one removed, gave the right order and outputs.
