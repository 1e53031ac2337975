# A proxy's refusal looked like the cluster's

Ids: b2-hosts-2
State: fixed
Found by: an independent test of unusual hosts, on 88c8937c

## How it showed

`HTTPS_PROXY` answered 403 to `CONNECT`. The worker and the client said only "HOST:PORT: Forbidden".

## Cause

Go's transport reports only the text of the status. Three transports each set their own proxy.

## Fix

`transfer.Proxied` sets it for all three. Its error names the proxy, without its password.

## Test

`TestAProxysRefusalNamesItAndNotItsPassword` in `internal/network/transfer`. The find's script passes.

## Cost

None.

## Attempt to break it

An independent tester: The script passes for the worker and the client. Only the code was read for other answers of a proxy.
