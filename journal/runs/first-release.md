# Following the runbook for the first time

The runbook was followed from a release built in a clean clone: set-up, join, evidence, audit, backup, restart and restore.
The linux/arm64 build, under qemu-user, vouched for jobs together with an amd64 one. The macOS and Windows builds were only
compiled. The machine had no systemd running, so the units passed `systemd-analyze verify` and their commands ran as an
unprivileged user, but **their sandbox settings have never been in force**. No upgrade between two versions has been tried.
