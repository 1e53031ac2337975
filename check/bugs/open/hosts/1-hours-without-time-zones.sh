#!/usr/bin/env bash
# Expected: with TZ set on a machine that has no zone files, as in the image of deploy/Containerfile, --hours follows that zone, or
# the worker warns that it cannot. It does not silently use UTC.
. "$(dirname "$0")/../cluster.bash"
cluster; mkdir empty; hour=$(( (10#$(date -u +%H) + 9) % 24 ))   # in Tokyo
[ -n "${CONTROL:-}" ] || for dir in /usr/share/zoneinfo /usr/share/lib/zoneinfo /usr/lib/locale/TZ /etc/zoneinfo "$(HOME=$OLD_HOME go env GOROOT 2>/dev/null)/lib/time"; do [ ! -d "$dir" ] || mount --bind empty "$dir"; done
flags="--hours $hour-$(( (hour + 2) % 24 ))" worker a env TZ=Asia/Tokyo; online a || unsure worker; sleep 2
grep -qiE 'zone|TZ' a.log && good "it warns"
grep 'outside its --hours' a.log && bad "it is $hour o'clock in Tokyo, within those hours" || good "it follows the zone"
