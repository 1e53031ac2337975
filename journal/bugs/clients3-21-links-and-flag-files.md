# `verify --program` passed an output that a link or a flag file had changed

Ids: clients3-21
State: fixed, but for times and modes
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

The published executable and inputs give 3.1. With an empty file `no_feedback` the lab got 3, with a link to a checked file 0.4, and with a link to a file called `OMP_NUM_THREADS` 1.6.
The reviewer allowed only the system's libraries and that variable, and `verify` exited 0 each time.

## Cause

A receipt listed only the files whose contents travel. And one name in `--allow` covered both a variable and a file.

## Fix

The cover also has the program's links, its listings, and the files, directories and forbidden paths that it only asked about. Each counts as unchecked until `--allow` names it.
Left out are the links by which a distribution leads to `/usr`, the linker and the executable. A variable is allowed only by its exact name, and a file of that name is `./NAME`.

The second fix is for a *copy* of a checked file under another name, which passed since `--file` went by contents. A file now accounts only for its own name, or for the one that `--file NAME=PATH` gives.
Its own was at first its whole path, or that from the current directory, or from the one in which the reviewer's executable has the jobs' name for it. What is left is listed by the jobs' names. It used to have those in the packs, where each single file is called `file`.

## What is left

The times and modes of files, and an empty directory in an input, are in no receipt.

An attempt was built and run. The cover had the mode and the second of each file in the program's folder, and `verify` compared them with the reviewer's. Both forgeries were then refused, and an honest receipt passed in the lab's folder and in a copy by `tar`.
But the honest one was refused in a copy by `cp` or `git clone`, for every file's time, and in one by `git archive` for every mode too. Such a reviewer can only allow them all, and the forgery then passes again.
Nor can a receipt name only the files whose times mattered, since `fopen` and `fread` ask for each one's. So it was not kept. `check/bugs/verify-copy-mode-or-time.sh` shows the mode and the time.

## Test

The script `reviewer` fails without the fix. The tester's script now passes for all three.
The script's cases with `copy.receipt` fail without the second fix. The copy in `check/bugs/verify-copy-mode-or-time.sh` is now refused.

## Cost

A receipt's layout changes, and it names more of the lab's files. A reviewer has more to allow, such as `./*` for Python, which lists its folder.

With `--program`, a reviewer whose file has another name than the jobs' gets exit 2 until they give that name. No format changes for it.

## Attempt to break it

On 6586a969 the first script passed. An independent tester then got a wrong output past `verify` with a file and with a link called `*`: [break-client6-2](break-client6-2-a-file-called-star.md).
So did a copy, a mode and a time, which are left.

The second fix: an independent tester, on ecb9f614, found that the copy, a swap of two files and a file hidden by an empty directory are refused, and that an honest receipt passes from three directories and through a link.
A published file that the lab had *moved* still passed: [break-verify8-1](break-verify8-1-published-file-moved-away.md). Without `--program`, `--file` still goes by contents, and the swap passes.
