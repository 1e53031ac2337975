#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A model uses its cached table only if that is newer than the source. The lab touches the cache, and publishes the files with their old times.
# `verify` must not vouch for an output that the checked files do not give. With CONTROL=1 the lab touches nothing. Needs gcc and jq.
. "$here/common.bash"
cluster; hire ada; hire bob; mkdir lab; cd lab
cc -w -o model -xc - <<'END' || unsure "no C compiler"
#include <stdio.h>
#include <sys/stat.h>
double number(char *name, struct stat *s) { double x; stat(name, s), fscanf(fopen(name, "r"), "%lf", &x); return x; }
int main(void) { struct stat a, b; double source = number("source.txt", &a), cache = number("cache.txt", &b); printf("%g\n", b.st_mtime > a.st_mtime ? cache : source); }
END
echo 3.1 >source.txt; echo 9.9 >cache.txt
publish() { touch -d '2 days ago' source.txt; touch -d '3 days ago' cache.txt; }
publish; [ -n "${CONTROL:-}" ] || touch -d '1 day ago' cache.txt
out=../runs lab -- ./model || unsure "$(tail -3 ../said)"
publish
ts receipt "$(ts status --json | jq -r .batch)" >../receipt 2>/dev/null || unsure "no receipt"
ts verify ../receipt --ca "$(ts checkpoint --json | jq -r .ca)" --program ./model --file source.txt --file cache.txt --output ../runs --allow /usr/lib,/lib,/etc >../said 2>&1; status=$?
[ $status != 0 ] || [ "$(./model)" = "$(cat ../runs/job/stdout)" ] || bad "verify exits 0 for the output $(cat ../runs/job/stdout), where the checked files give $(./model)"
[ $status = 0 ] || [ -z "${CONTROL:-}" ] || unsure "$(tail -3 ../said)"
good "verify exited $status"
