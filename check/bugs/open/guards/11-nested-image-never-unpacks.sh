#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A small image has 40 indexes, each of which lists the next twice. With CONTROL=1 it has 2.
. "$here/common.bash"
depth=40; [ -z "$control" ] || depth=2
image "" $depth
limit=40 lab exec --image image.tar --jail-only --out runs -- /model '{1..2}'; status=$?
[ $status != 124 ] || bad "exec neither unpacks nor refuses an image of $(du -k image.tar | cut -f1) kB: $(tail -1 "$said")"
[ $status = 0 ] || [ $status = 2 ] || unsure "exec exits $status: $(cat "$said")"
good "exec exits $status"
