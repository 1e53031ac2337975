#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Two urgent jobs fit on every worker: "tall" has one core and 1 GiB, "wide" three cores and much disk. A night of jobs of one core and
# a second or two must not keep them from their deadline. With CONTROL=1 the workers have room for all kinds at once.
. "$here/common.bash"
room="--memory 2.45GB --disk 6.5GB"; [ -z "${CONTROL:-}" ] || room="--memory 8GB --disk 100GB"
cluster; for o in ada bob; do owner $o 3; machine $o w --slots 3 $room; done
add_model small --disk-mib 1; add_model tall --disk-mib 1 --memory-mib 1024; add_model wide --disk-mib 750 --cores 3
for b in tall wide; do send $b-alone < <(job a $b 1000); limit=40 ts wait $b-alone >/dev/null 2>&1 || unsure "$b does not run on an idle fleet: $(ts status)"; done
send night < <(for i in $(seq 3000); do job j$i small $((4000000 + i % 7 * 1500000)); done)
within 60 has night '.accepted >= 4' || unsure "the night does not run: $(ts status)"
before=$(of night .accepted)
for b in tall wide; do send $b --priority 5 --deadline 90s < <(job a $b 1001); done
starved=; for b in tall wide; do ts wait $b >/dev/null 2>&1 || starved+=" $b ($(ts job $b a --json | jq '.attempts | length') runs)"; done
[ -n "$starved" ] || good "both urgent jobs are accepted"
passed=$(($(of night .accepted) - before)); [ $passed -ge 20 ] || unsure "the machine is too slow: $(ts status)"
bad "unresolved at the deadline:$starved, while $passed jobs of a lower priority were accepted"
