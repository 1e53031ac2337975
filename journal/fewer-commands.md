# Fewer commands and flags

## The problem

The command line had 72 commands and 98 names of flags (16fb52f). A round earlier it had had 65 and 84, which was already too many, and four commands and four flags were about to be added.
We count every word that can follow `twinstep` or another command, also those that only hold others, and each name of a flag once. We leave out `help`, `completion`, `--help` and `--version`.

## The decision

| way | why, or why not |
| --- | --- |
| Hide what a newcomer does not need. | It removes nothing. We did it only for the drills, `--drop` and `--misbehave`. |
| Move the drills to a second binary. | That takes 9 commands out of this one and none out of the project, and scripts rely on `drill attack`. Not built. |
| Turn subcommands into arguments, as in `workers set NAME drained`. | The count falls by four, and there is as much to learn. Not built. |
| Keep the old names as aliases. | There has been no release, and a stranger would meet both names in the documents of others. Not built. |
| **Give one name to one idea, and delete what nothing used** (5d375e4) | Chosen. |

Three rules did most of it. A noun by itself lists, as `workers` already did. What can be done to a worker can be done to its owner with `--owner`.
A flag takes the name that the same idea has elsewhere, such as `--drop` for lost messages. The [changelog](../CHANGELOG.md) has each change.

| | before | after, with what was added (f60746f) | of those, in the help |
| --- | --- | --- | --- |
| commands | 72 | 64 | 54 |
| names of flags | 98 | 83 | 74 |

Of the 12 commands that went, only `profile` took an ability with it, and curl does that. Of the 19 flags, 9 were deleted and 10 were merged into another flag or became arguments.

## What we took back, and what is worse

We meant to delete `token refresh`. But a refreshed token is what keeps a lab from writing to an old copy of a cluster that has [grown](growing.md), so it stayed.
`workers quarantine --owner` makes an owner "suspended", so there are still two words for that. `twinstep version` is now an error that points to the help.
