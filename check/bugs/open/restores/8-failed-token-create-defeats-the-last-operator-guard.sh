#!/bin/bash
# The cluster refuses to revoke its last lasting operator's token (`token revoke --help`).
# A script replaces the operator's token during a short outage of the bucket. `token create` fails, and prints no token, but its record stays.
# CONTROL=1 leaves out that failed command.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
store; keys 1 --bucket $BUCKET; machine 1; start 1; up; id=$(id_of admin); ts backup b.tar >>log 2>&1 || unsure backup
unstore; touch next.token
[ -n "${CONTROL:-}" ] || ts token create --role operator --name next --timeout 2s >next.token 2>>log
store; ts token; ts token revoke $id
{ ts token || as next token; } >>log 2>&1 && good "the operator still has a token that works"
stop 1; rm -r m1/data; ts restore b.tar --data m1/data --replace | tail -n 1 | xargs >printed.token; start 1; up
as printed token >>log 2>&1 && bad "the operator is locked out until a restore"
bad "the only operator's token that anybody holds was revoked, and a restore gives no other"
