# A volunteer draws its own secret

## Who is a volunteer?

All volunteers hold the same token, so it proves nothing about which of them is calling. Yet each needs an account that no other can take, and a worker
has always been able to enrol again with the same token and name after a lost disk. Only the last of these options was built (729a835†).

| the owner is named by | |
| --- | --- |
| the worker's `--name` | A lost disk is no trouble. But anybody with the invitation can enrol under another's name, take the account, and cheat under it. |
| the worker's key | Safe. But the account dies with the disk, a second machine is a second owner, and the volunteer has no way to read the account. |
| **a secret that the volunteer draws, which becomes its own join token** | Chosen. After that one exchange a volunteer is an ordinary owner. Reading its account, adding machines, enrolling again and being revoked all needed no new code. |

The price is that the invitation and the name alone do not bring an account back. They still enrol the machine, as a new owner. The volunteer has to keep a
copy of `owner.token`, and the worker says so when it joins.

A conviction cannot be made to follow a stranger who changes both key and name. We make it follow either one, which catches the honest machine with bad memory
and a fresh disk. For the hostile one we made a fresh name worthless, and did not try to make it costly: see [doubt](doubt.md).

## Revoking

Revoking a join token bars the workers that enrolled with it. For an invitation that is right when ten thousand false names have come in, and wrong when the
operator only wants to close the door. So `token revoke` does the first, like any token, and `--keep-volunteers` does the second. A volunteer who is given a
new invitation comes back with the same account.
