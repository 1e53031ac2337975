# Two kinds of variable stayed at home without a refusal

Ids: clients4-12, a twin of jail-4
State: fixed
Found by: an independent tester of the clients, on 97587cfe

## How it showed

`model.co2` was set, and the executable holds that name. `SST_PROXY` was set, and an installed package read it in the trial. In both cases member 2 ran on its default, and `exec` exited 0.

## Cause

Only names that a shell can set were withheld and searched for. And every name that ends in `_PROXY` counted as a setting of the network.

## Fix

A name may have dots and dashes, and begin with a digit. Only the proxies of the usual protocols are harmless.

## Test

`TestASettingIsNotPassedOverForItsSpelling` fails without the fix. The tester's script passes, and is `check/bugs/fixed/variables-with-odd-names.sh`.

## Cost

Workers learn those names too. One with any other sign, such as a function that bash has exported, is still passed over.

## Attempt to break it

An independent tester, on 94cc51f5 and 311ccb0f, reran the script, and ran Python's `urllib` with `npm_config_proxy`, `https_proxy`, and six names with dots, dashes or a leading digit set. None was newly refused.
Nothing was found.
