# A private page that is in doubt is closed

## The problem

In Linux, a page of a private mapping follows its file until the program writes to that page. The jail has only a copy, and cannot see a write that leaves the page as it was.
So when the file changes beneath a writable page that still equals it, two programs look alike: one must see the change, and the other must not.

The jail guessed "follows" for `write`, and "keeps" for a shared mapping's writes. Each guess gave one of the two programs a wrong result, with exit 0.
Three tests of [two](bugs/break-jail6-1-private-page-lost-its-bytes.md) [bugs](bugs/break-jail2-5-what-a-trial-left.md) were expected to fail, and each earlier fix had moved the error to the other program.

## The options

| option | what came of it |
| --- | --- |
| See the first write by a fault, and go on | It had been built and undone. Processors differ in whether a masked store faults, so honest workers could differ. |
| Never follow | POSIX allows it. But the likelier of the two programs gets another result than at home, in silence. Not built. |
| Fail the job when the file changes | It turns away a model that maps its restart file, computes, and writes the next restart over it. That model never looks at the page again, and is right today. Not built. |
| **Close the page, and fail the job if it touches that** (d3599f26) | Only a program that could get a wrong answer fails. |

A page is not in doubt if it was never writable, if it differs from the file, if it lay beyond the file's end, or if the change leaves its bytes as they are.

## Wrong guesses

- The first version named the cause only if the crash was at a closed page. But processors differ in which address they report for a wide access, and a failure's reason is part of a result.
  Now any crash of a program that has such a page gets the hint, after its place.
- It also closed pages beyond a file's end, which the script `as_in_linux` caught. The program cannot have written to those.

## Cost

Where the old guess happened to be right, the job now fails by name: a model that reads its own `write` back through a writable private mapping, and one that takes a snapshot by writing a page's own bytes to it.

A write through a shared mapping makes no call. So a private mapping of the same page misses it until `msync`, `munmap` or a read of the file. POSIX allows that.
Between processes there is a moment to act: when the turn leaves the writer, its pages are stored if another process maps that file privately. We had first meant to fail such a job by name, but this is as short, and gives Linux's answer.
