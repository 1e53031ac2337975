# A tester of the fixes to storage and restores

On 8c6bdd84. What was tried is under "Attempt to break it" in each fix's file, above all in known-44's. The four finds are break-storage2-1 to -4, and all are fixed.

Leads that were not run: a note beside a configuration on a tmpfs; the note of a restored ledger on a node with an empty disk; small submissions behind four large ones that hold every turn;
the memory of `program add` and of `audit`; the half-hour pin of blobs-5; real systemd and Kubernetes.
