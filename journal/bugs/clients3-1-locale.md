# A job ran in the C locale, whatever the lab had

Ids: clients3-1
State: fixed. The fixes below were replaced by [the lab's session](../the-labs-session.md), which closes what they left
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

With `LANG=C.UTF-8`, member 2 read `Tromsø`. A C model and `sed` counted its columns in bytes, and gave -3 for -3.5. `exec` exited 0, and never named `LANG`.

## Cause

The variables of the locale counted as those of the session, which are neither sent nor watched.

## Fix

The locale's name still stays at home. If its encoding is UTF-8, a job gets the jail's own `LC_CTYPE=C.UTF-8`. If the order of texts, numbers, money, dates or another encoding may differ from C's,
the variable of that part is withheld, as in [jail-4](jail-4-absent-settings.md). A program that asks for it is refused until the lab gives `--env LANG`. A locale that is not installed counts as C, as it does at home.

To withhold `LANG` itself was not built. Python's `argparse` reads it for its messages, so most Python models would be refused.

## What is left

Perl copies all its variables as it starts, so nothing can be withheld from it ([jail-4](jail-4-absent-settings.md#what-is-left)). Such a program has the lab's encoding, and C for the rest.
In `de_DE.UTF-8`, a script with `use locale` sorted `B,a,c` for `a,B,c`, and `POSIX::strftime` gave `March` for `März`. Both are accepted. With `--env LANG` the first was right.

Two refusals were built and run in that locale, and undone:

- A trial that copies all its variables counted as asking for each withheld part. Perl's `print $ARGV[0]*1.5`, which is right today, was refused.
- It counted so only if it had looked for `locale.pm`. That script then ran, and the sort was refused. But so was `use locale; print uc("abc")`, which is right today, and `strftime` was still silently wrong.

## Test

The script `session`. Without the fix, member 2 differs from the native run. The tester's script gives -3.5 for both programs. By hand, in a real `en_US.UTF-8`, `sort` was refused for `LANG`, and was right with `--env LANG`.
Fortran, `sh`, Perl, and Python with xarray and pandas ran as before.

`check/bugs/perl-locale.sh` shows what is left, and is expected to fail.

## Cost

In a locale such as `en_US.UTF-8`, a program that calls `setlocale(LC_ALL, "")`, as `sed` and `sort` do, now needs `--env LANG`. Workers learn whether the lab uses UTF-8. Messages are never translated.

## Attempt to break it

An independent tester, on 707707ae, reran the script, which passes, and compared with 00d50ebd in a real `en_US.UTF-8`. Fortran, MPI, C, `bash`, SQLite, CDO and Python with pandas and xarray still ran.
`awk` is newly refused without `--env LANG`, though its answer was right. With `LC_ALL` set, `--env LANG` is not enough, and the refusal says so. An empty part was missed: [break-jail4-4](break-jail4-4-empty-part-of-a-locale.md).
