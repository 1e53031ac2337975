# What a job finds beside its image

## The problem

A job with an image had the lab's files at a list of bound paths, and the image everywhere else. Any of the lab's paths that was not on the
list was missing. A model with an optional input then ran on its defaults. The comparison was built from the same list, so it passed.
A tester found four ways to miss the list: a pattern, a link to data, a link to the folder, and a write (b2-images-2, 5, 12 and 9).

## The options

Only the last was built.

| option | what it would do |
| --- | --- |
| Add each case to the list | The next path that nobody thought of is missing again, silently. |
| After the trial, refuse if it missed a path that the lab has | The trial records only that `/mnt` is missing. It cannot tell an input from a write, or from a probe for something that the lab lacks too. Members other than the first are not covered. |
| Show the lab's machine where the image has nothing, and send what is read | It sends files that the manual promised would stay at home. |
| The same, but refuse a trial that has read what is not included | Links, writes and repeats get the guards that a job without an image has, and no new contents travel. |

## The rule

An image takes the place of the lab's installed software, and not of its data. `home/view.go` walks the directories that both have, and notes
the lab's names that the image lacks, or has as an empty directory. It leaves out `/usr`, `/etc` and their likes, and the software in a directory that has a `bin`
in the image (at first all of that directory: b2-chains-8). `~/.local` and its likes look empty, or the image's Python would import the lab's packages.
A job has checksums of the noted names, and fails by name if it asks for one that no trial did.

The first version let the comparison write to all that showed through, by an older bug that only included paths had met (b2-images-14).

## What it costs

- Workers learn what a trial learned by `stat` of the lab's paths, as they do without an image.
- A model that reads a file such as `~/.Rprofile`, which it used to find missing, is refused until the lab gives `--include` or `--hide`.
- A job that looks beside its folder for a name that no trial did now fails by name, and `exec` tries it at home.

## What it leaves

- The lab's data in `/usr` or `/etc` is still missing unless it is included, or a link of the lab's leads to it.
- A directory in which both have files lists only the image's. If a member with no trial found a name missing there, a repeat does not notice that the lab has since made it.
