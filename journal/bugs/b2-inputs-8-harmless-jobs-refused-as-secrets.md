# `submit` refused rank 12's restart file, and JSON with a mail address

Ids: b2-inputs-8
State: fixed
Found by: an independent attempt to break the fixes of submissions, privacy and tables, on 7144e851

## How it showed

`restart.p12` counted as a key store. A URL and a later `@` counted as a login.

## Cause

The fixes of b2-guards-2 and b2-guards-3 gave two loose rules to every command.

## Fix

PKCS #12 is told by its first bytes, under any name. A login has no quotation mark.

## Test

The new cases in `internal/storage/secret/secret_test.go`.

## Cost

None.

## Attempt to break it

An independent tester: Its script was run again, and passes. A real PKCS 12 file from OpenSSL is still refused, whether given alone, in a directory, included or read by the trial.
