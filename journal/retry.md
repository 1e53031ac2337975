# `retry` is a call to the cluster, and not a script in the client

A client could list the results and submit the rest. But it would need a request for each job's input, and would name the
program, which may stand for a newer version by then. The node copies the jobs' specifications instead (b7b3631). It refuses
a running batch, because the set of jobs must not change between two tries of the same call.
