# `cp` refused a named pipe

Ids: b2-jail-7
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

`cp` said that the file "was replaced while being copied", and the model ran on its default forcing.

## Cause

`stat` of a named pipe described its file in the folder, and `fstat` described a pipe with no name.

## Fix

`fstat` now describes the file, under whatever name it has. It keeps the block size of a pipe, so no buffer changes its size.

## Test

`TestANamedPipeIsOneFileByNameAndByDescriptor` in `internal/sandbox/jail/kernel` fails without the fix.
The tester's script passes.

## Cost

`fstat` of a named pipe goes through the list of the job's own files.

## Attempt to break it

An independent tester: The original script passes. A named pipe that was renamed or removed while open was described as in Linux, through legs of one step.
