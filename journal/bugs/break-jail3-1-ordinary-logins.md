# Ordinary logins had Python and netCDF models turned away

Ids: break-jail3-1
State: fixed
Found by: an independent tester of the jail's later fixes

## How it showed

These ran at ace4183, and were new with the third fixes of [jail-4](jail-4-absent-settings.md) and [break-jail-2](break-jail-2-home-files.md).

- A model that uses netCDF failed if the lab had a `~/.aws/config` or a `~/.dodsrc`. So did our own example `ebm.f`, with the first.
- Python was refused for `TEMP` and `TMP` if it used `tempfile`, and for `USERNAME` if it used `getpass`. Matplotlib was refused for `WAYLAND_DISPLAY`.

These were turned away at ace4183 too. pyenv's Python failed whenever the lab had a `~/.local`, and was refused for `PYTHONUNBUFFERED`, `LESS`, `GROUP` or `USERNAME`.

## Cause

netCDF reads those files whenever it starts. The modules read those variables when others of the session are missing, as they are in a job.
A Python outside `/usr` counted as one of the lab's own files, so every word in it was taken for a setting of the model's.

## Fix

`~/.aws`, `~/.dodsrc` and `~/.daprc` may be missing if the trial looked for them, since they are about the network. `~/.ncrc` still may not.
`TEMP` and `TMP` are not withheld if they name a directory, nor `USERNAME` if it equals `USER`, nor `WAYLAND_DISPLAY`. A model whose own files mention one is still refused.

A Python whose reading of variables the jail sees counts as installed software, wherever it is. It may look in `~/.local` if the lab lacks all that the trial sought there.

## Test

The script `ordinary_shells`, which failed at its first case without the fix. Each case above was also run on the real programs, before and after, but `LESS`, `GROUP`
and `USERNAME` with pyenv only after the fix for `~/.local`.

## Cost

A key that is not about the network, but stands in `~/.dodsrc` or `~/.daprc`, is missed again, as at ace4183.

## Attempt to break it

An independent tester read the change. On af9115a4, a Python model that imports `tempfile` and `getpass`, but calls neither, ran with `TEMP`, `TMP`, `USERNAME` and `WAYLAND_DISPLAY` set.
On b7856093, pyenv's 2.7, 3.6 and 3.13 ran, as they do at ace4183. It did not run netCDF, or try a home with a `~/.local`.
The script `ordinary_shells` passed on af9115a4.
