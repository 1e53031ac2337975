# A new key does not inherit the attempts of the old one

The second option below has since been built too, for another reason: [receipts](receipts.md) need the key that signed each attempt. The chosen rule still holds.
A trusted replay no longer settles such a dispute. The silent root is [judged in its absence](absence.md).

We read the first version as a hostile worker would, and found that a stolen join token could break the second promise.

"The same token and name enrol again after the disk is lost" let a new key take over the old key's attempts. So a thief
could sign a bad proof for an honest root. That convicts the machine and refutes the root, after which two colluders win.

| option | |
| --- | --- |
| Refuse a new key while the machine holds attempts | A machine that has really lost its disk is locked out until they time out. |
| Record the key in each attempt | Right, but 32 bytes in every attempt, for a rare event. |
| **On a new key, cancel what runs and silence what is committed** | Chosen (f6adb44). The roots still stand, so a replay settles any dispute. |

It also serves the honest case better, since a wiped disk has no traces and nobody now waits to be told so. A cheat can use
it to leave a dispute, which gains it nothing that silence did not. With the rule removed, the ledger's test shows an honest
attempt ruled `bad-proof`.

Three smaller holes came with it. Trust passed to the new key. Any of an owner's tokens could take any of its names; now
only the token that the machine enrolled with can, while it is good. And that rule was at first useless: a thief could
enrol the victim's *public* key to move the name to its own token. So an enrolment is now signed by the key.
