An independent tester of the fixes to the lab's commands, on 8c6bdd8. What was tried is in each fix's file. The finds are break-client2-1 to -5.

Leads that nobody has followed:

- `exec -- ./model '../n1/{1..330}/r'` guesses `../n2/2/r` for member 2, since the folder's name holds the tried member's number. In the cure, a guess that named a
  directory (`../n1`, `../n2`) appears to have included all of it, with its `.stale-*` folders. It is listed among what is sent. The cause was only read (`provideFor`).
- A given shared library fails the job with a reason about a just-in-time compiler, even if it is a copy of the lab's.
