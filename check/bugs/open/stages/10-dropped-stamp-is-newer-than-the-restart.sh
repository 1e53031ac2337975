#!/bin/bash
# A stamp is written before the restart, and --keep leaves it out. CONTROL=1: it is kept too.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
script run.sh <<'E'
#!/bin/sh
day=0; [ restart -nt started ] && read day <restart
echo >started; sleep 0.1; echo $((day + 1)) >restart
E
k="--keep restart ${control:+--keep started}"
must --out ../mon $k -- ./run.sh; must --out ../tue --after ../mon $k -- ./run.sh
cp run.sh ../native; (cd ../native; ./run.sh; ./run.sh)
cmp -s ../tue/job/restart ../native/restart || bad "exit 0 with day $(cat ../tue/job/restart), and at home day $(cat ../native/restart)"; good "as at home"
