# Two more Python models silently lacked a variable

Ids: break-jail3-2
State: fixed
Found by: an independent tester of the jail's later fixes

## How it showed

With `NPY_PROMOTION_STATE=weak`, member 2 of a NumPy model printed `0.42857142857142855`, and `0.4285714328289032` at home.
In a `venv --copies`, member 2 read `os.environ` and got `0` for `50`. `exec` exited 0 both times.

## Cause

Every `NPY_` variable was taken to be about speed. And the jail knew Python only by a name that begins with `python3`, where that copy is called `python`.

## Fix

That variable is refused like any other setting, and that name counts too. Python 2 still makes a copy that the jail cannot see.

## Test

Two cases of the script `ordinary_shells`. The first now exits 2, and the second 3. Without the fix, the cases above exited 0.

## Cost

None.

## Attempt to break it

An independent tester, on b7856093, looked for uses that the new name turns away. Two environments made with `venv --copies`, and pyenv's `python` of 2.7, 3.6 and 3.13, ran as at ace4183.
It only read the change for `NPY_PROMOTION_STATE`, and did not run the two cases above again.
The script `ordinary_shells` passed on af9115a4.
