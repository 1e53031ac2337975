# `submit` sent the operator's token to the workers

Ids: clients3-17

State: fixed

Found by: an independent tester of the clients, on 00d50eb

## How it showed

A batch file gave its jobs a folder that held `admin.token`. `submit` exited 0, and a job on two untrusted workers printed the token. `exec` refuses the same folder.

## Cause

Only `exec` and `program add` looked for credentials.

## Fix

The rules moved to `internal/storage/secret`. The Go client, and so `submit`, looks at the contents of every input, given file and argument. So does the Python client.
Names such as `.env` are not refused here, since a batch that gives a harmless one works today. A call of the API with curl is not checked.

## Test

`TestASubmissionSendsNoToken` and Python's `test_a_token_is_refused_wherever_it_lies_in_a_file` fail without the fix. The tester's script now passes.

## Cost

Each input is searched once more before it is sent, which was not measured. A job can no longer be given a private key on purpose.

## Attempt to break it

An independent tester, on f83be944, reran the script, and gave `submit` a token deep in a folder and across two pieces of a file, as an input, an input file and an argument, a link to a node's configuration, and a worker's data folder.
Each was refused by name. 300 MiB of random bytes were accepted, and took `submit` 0.9 s of user time. Python took 4 s to pack them. Its refusals were only read.
