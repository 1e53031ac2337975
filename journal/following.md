# A worker follows its cluster's version, by a key that is not on the nodes

## The problem

Nodes refuse a worker of other rules, and it exits. So each upgrade locked out every volunteer until that person acted.

## Options

By argument. The winner's test takes a real worker through an upgrade, a release with a thief's key, and a rollback.

| who vouches for the binary | against |
| --- | --- |
| The cluster's CA | Every node has its key. One stolen node would run any code on every volunteer, which the jail is there to prevent. |
| A key of this project | Labs make their own builds. |
| **A key of the operator, whose public half the owner types** | One more secret to keep. |

| how it is run | against |
| --- | --- |
| It replaces the installed file. | A service cannot write there. After a rollback of the cluster, the worker would be locked out. |
| As a child of the installed binary | Slurm signals both, so a signal that is passed on would be the second, and end the grace. |
| **By `exec`, from the worker's directory** | Windows has none. |

The notes are those of Go's checksum database, which receipts already use. The nodes serve the files, since a worker may have no other way out.

## What an attack on paper changed

At first each fetched binary was to fetch the next, and take only higher versions. An independent check found that a rollback would then lock followers out for good, and that a stolen node could offer a withdrawn release for ever.
Now only the installed binary decides. It compares with its own version, and signatures expire.

The binary is hashed and then run by its path, and not by its descriptor. Whoever can swap it in between is already the worker's user.

An independent check later showed that two builds with no version compare as equal, so such a worker followed a cluster down to older rules. It now compares the rules' numbers too (43789dca).
