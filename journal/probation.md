# Probation for a new name

**Replaced** by [doubt](doubt.md#probation). Probation never stopped a name that had been enrolled beforehand. Doubt belongs to the party, whatever names it uses.

A convicted machine can come back under a new name and key. We wanted that to cost something, but not for an owner of a
thousand with one bad stick of memory. The first two options were rejected on paper.

| the new name's handicap | why not |
| --- | --- |
| convictions ÷ machines enrolled, fixed at enrolment | A cheat enrols a thousand idle names first. |
| convictions ÷ machines that have done accepted work, fixed at enrolment | If the first machine of a new fleet is bad, the other 999 all start at the maximum. |
| **the same share, worked out whenever it is needed** | Chosen. The 999 are clear as soon as five of them have had a job accepted. |

A key that was convicted is quarantined under any other name, and not convicted: no verdict is about that name.
