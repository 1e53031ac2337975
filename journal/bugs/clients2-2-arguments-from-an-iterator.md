# Python's `submit` dropped arguments that came from an iterator

Ids: clients2-2
State: fixed
Found by: an independent tester of the clients, at ace4183

## How it showed

`Job("co2=560", "m", args=map(str, [560]))` was stored with no arguments. The model ran on its defaults, and the batch was whole.

## Cause

The check that every argument is a string used the iterator up. `files` had the twin: a second job, or a second `submit`, found the iterator empty.

## Fix

A `Job` reads an iterator once, when it is made. It refuses one that is empty, since another job may have used it up.

## Test

`test_a_job_keeps_the_arguments_and_files_that_an_iterator_gave`. Without the fix both lists were empty. The tester's script passes.

## Cost

A job with no arguments or files must say so with an empty list, and not with an empty iterator.

## Attempt to break it

An independent tester, on 8c6bdd8, reran the script, and made jobs from a generator, `Path.glob`, `reversed` and `dataclasses.replace`. Each kept its values.
