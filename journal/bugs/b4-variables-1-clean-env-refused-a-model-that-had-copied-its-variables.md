# `--clean-env` refused a model that had copied its variables

Ids: b4-variables-1
State: fixed
Found by: the gate, on 9b5cb0d3

## How it showed

A model that copies its environment, and later asks for one variable, was refused for that variable in spite of `--clean-env`. Before 30767bbf it ran, and the comparison decided.

## Cause

A trial's first pass does not know its libraries' functions, so it takes any copier for LLVM's OpenMP, and hides the variables while that copies. The later read then counted by itself, and the next pass could not take that back.

## Fix

A pass that has put such a question off keeps none of its reads of variables. The next pass meets them again.

## Test

`TestALargeProgramIsFittedOnceButReadAndComparedEachTime` failed, and passes.

## Cost

If no pass follows, as after one of over a minute, the job fails by that variable's name, and not the trial.

## What else was tried or weighed

To change the test, since the refusal names a variable that the model does read. But commands that work today would then stop.
