# A file that a job was given tonight was removed, because last night's job had removed its own

Ids: b2-plain-1
State: fixed
Found by: an independent test of plain use after an upgrade from 88c8937c

## How it showed

A line of a batch listed tonight's namelist, and then `{"output_of": "mon/m7"}`. Monday's job had renamed its own namelist. Tuesday's found none,
took its defaults, and was accepted. The same happened to a file of a directory, and to one from another job's output.

## Cause

The record of an output gave way only to the inputs that were listed after it. A removal with no time stands for any given file, and texts and outputs get none.

## Fix

An output that is listed later counts only where it has the name. Elsewhere, its removals give way to every input, and its modes
to a file that the job lists by name.

Two things stay. What is taken from an output overrules the lab's directory that holds it, as the manual says of `--take`. And a file of a
directory does not stand in for one that an earlier night has rewritten and the job lacks. That may be the first restart file, so the job fails by name.

## Test

`TestAJobHasWhatItListsBeforeAnOutputThatHasRemovedIt` in `cmd/twinstep` and `TestARecordGivesWayToWhatTheJobListsBeforeIt` in `internal/protocol/chunk/folder` failed first.

## Cost

A job that lists all of Sunday's output and then Monday's finds a file of Sunday's that Monday has removed. It did so in 88c8937c, and in the other order. Take only the older file that it needs.

## What else was tried or weighed

The first version let links, and files that the job lacks, give way to such a file too. That caused [three wrong answers](b2-lists-1-first-restart-file-overrules-the-record.md).

A time for each text in the record would make an output depend on when it was submitted. A digest of the removed file would still hide
a namelist or a forcing that is the same every night.

## Attempt to break it

An independent tester: Its script passes. A first restart file that is listed by name before an output now silently overrules last night's link, an older night's rewrite, and a file that --keep left out (b2-lists-1, b2-lists-2, b2-lists-5). Before the fix the first was right, and the others failed by name.
