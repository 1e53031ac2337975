# A download handed over an output that had got an alarm meanwhile

Ids: clients3-4, clients3-9
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

An audit gave a job an alarm after `results --out`, `submit --out` and Python's `download` and `outputs` had begun. Each then fetched that output, and ended with no word (clients3-4).
With `partial=True`, Python's `download` and `dataset` returned six recalled outputs with no warning (clients3-9).

## Cause

Each read a page of results once, however long it then took. And `partial` turned off the check for recalls, with nothing in its place.

## Fix

Each lists the results again at its end. A download moves an output aside that has got an alarm, and fails for that or for a new recall. Go's `Outputs` ends with an `IncompleteError`, and Python's `outputs` warns.
With `partial`, a recall is a warning.

## Test

`TestAnAlarmOrARecallDuringADownloadIsNoticed`, `test_an_alarm_during_a_download_is_noticed` and `test_a_partial_download_warns_of_a_recall`. Each failed without the fix.

## Cost

One more listing for each download.

## Attempt to break it

An independent tester, on f83be944, reran the script of clients3-4, which passes. An `exec` that was held while it saved, and whose members then got alarms, exited 3 and kept none.
The script of clients3-9 could not tell, since its recalls are brief. With longer jobs, `download(partial=True)` warned of 24 recalled outputs.
An output that was recalled at first, and had its alarm by the end, was missed in Go: [break-client5-1](break-client5-1-recall-ends-during-a-download.md).
