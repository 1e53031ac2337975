# An independent tester of the last fixes to the lab's commands

On 68ac7950, with ace4183 beside it. What was tried is in the files of break-client2-1 to -5, times-2 and client-9. The finds are break-client3-1 to -4.

Both [earlier leads](tester-break-client2.md) were run:

- A cure did send directories that the lab had never named: [break-client3-1](../bugs/break-client3-1-guess-sent-a-directory.md).
- A given shared library fails its job with the reason about a just-in-time compiler, as at ace4183. So does `--file .` if the folder holds the model's library. No wrong answer came of it.
  The reason is unchanged, and the guide now explains it.

Seen, and not followed:

- A job that is given `case/nml` cannot remove the lab's link `case`: `remove` returns -1 where it returns 0 at home, and the job goes on.
- `--hide` of a link to a directory hides its target too.
- A guess can still send a *file* that no member reads, such as `grid_2` if all read `grid_1`. It is listed among what is sent. This was only read.

A further tester attacked the fixes of break-client3-1 and -2 and of leads-3 to -5, on 7f5ba05d, and found [break-client4-1](../bugs/break-client4-1-guess-changed-a-named-path.md) and
[break-client4-2](../bugs/break-client4-2-retry-that-was-made-good.md). The last lead above was run, and is narrowed by the first of those. One lead is left, only read: if the first member's directory is missing,
and a slow model only asks whether the others' exist, the cures may run out before all members have been tried.
