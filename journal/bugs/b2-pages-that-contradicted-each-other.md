# The manual contradicted itself in 14 places

Ids: b2-C1, b2-C2, b2-C3, b2-C4, b2-C5, b2-C6, b2-C7, b2-C8, b2-C9, b2-C10, b2-C11, b2-C12, b2-C13, b2-C14
State: the pages agree; the bugs behind C1, C2, C4 and C13 are open
Found by: an independent list of the promises, on 88c8937c

## How it showed

| id | one page said | another said | now |
| --- | --- | --- | --- |
| C1 | The promises hold when nodes are wiped or rolled back. | Old images serve the old state. | [Open with no bucket](b2-known-1-old-images-serve.md). The README and the page on recovery say so. |
| C2 | One honest worker suffices, and a machine that drifts is honest. | Two that drift alike can have a wrong output accepted. | [Open](known-19-drifting-alike.md). The threat model says so beside the promise. |
| C3 | All of a convict's results are recalled. | Only its latest are. | The second page was corrected. |
| C4 | A program that is not deterministic gets no honest worker convicted. | The checks cannot find every kind of hidden state. | No example is known in this release, and none is ruled out. The threat model says so. |
| C5 | An exposed owner is barred from one lab. | It is doubted, and keeps its work. | The first was corrected. |
| C6 | With another locale, a repeated `exec` stops. | It runs every member again. | The second was corrected. |
| C7 | All that a release stored opens in every later one. | There are two exceptions. | The page on upgrading names both. |
| C8 | A cancelled job has its outcome at once. | One that had not started shows it only in its turn. | The first was corrected. |
| C9 | If the drawn party does not finish, nobody else is drawn. | A late job is drawn again. | The second was corrected. |
| C10 | A repeated `program add` makes no new version. | The next `submit` is refused. | The second was corrected. |
| C11 | `results --out` can hand over an output with an alarm. | Only Python can. | The first was corrected. |
| C12 | A recalled output must not be used. | Python's `download` raises only for no output or an alarm. | Python's page says that it raises during a recall too. |
| C13 | Outputs may be used once `wait` has returned. | A verdict can come later. | [Fixed in part](b2-known-7-wait-ended-before-the-verdict.md). The threat model points to the rest. |
| C14 | Coordinators and workers need Linux on x86-64. | Modules run on every machine. | The README says that of executables only. |

## Cause

One rule was described on several pages. In C1, C2 and C13 the product does not keep its promise.

## Fix

The last column says what changed. For C1, C2, C4 and C13, a link to a known issue is no fix.

## Test

None. No test compares one page with another.

## Cost

None.

## What else was tried or weighed

Nothing.
