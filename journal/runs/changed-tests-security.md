# Existing tests that changed with the fixes for hostile callers and receipts

| test | change | why |
| --- | --- | --- |
| the scripts `audit`, `evidence`, `exit`, `failures`, `files`, `native`, `program`, `receipts`, `reviewer`, `steps`, `unmodified` and `kept/read`; `programs_linux_test.go`; `test_client.py`; `dashboard.test.js`; `measure/cluster.py` | Each `verify` that must exit 0 or 3 also gets `--ca`. | security-4: exit 0 needs it. |
| `reviewer.txtar`, `program.txtar` | A `verify --program` that must pass also gets `--allow`. The forged batch, and the call with no `--ca`, must now exit 2 and not 0. | security-4: those lines pinned the bug. |
| `check/lab.py`, `check/check.py` | `verify --program` gets `--allow` for the files and variables that the receipt lists. A receipt with an open recall must get exit 3, and not 0. | security-4 |

An independent tester read the changes to `evidence`, `program`, `receipts`, `reviewer`, `programs_linux_test.go` and `check/`, but not the others. They are as strict as before, and the old lines pinned the bug.
`check/` takes from the receipt itself whether a recall was open, and from `verify` what to allow. So it would not notice a receipt that leaves out a recall. It did not before either.

Another independent tester read the rest: the scripts `audit`, `exit`, `failures`, `files`, `native`, `steps`, `unmodified` and `kept/read`, `test_client.py`, `dashboard.test.js` and `measure/cluster.py`.
Each only gains `--ca`, and wants the same status and output. They are **as strict**, and the old lines did require exit 0 for a signer that nobody had checked.
The scripts take the pin from the token. The other three take it from `checkpoint`, so they trust the cluster for it, as they did before.
