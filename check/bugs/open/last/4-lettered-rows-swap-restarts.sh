#!/bin/bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A script letters the rows a, b, c by their place, and tonight it lists the sites in another order. CONTROL=1: it numbers them.
. "$here/common.bash"
model 'echo $2 >>history; echo $(<history)'
l=(a b c); [ -z "$control" ] || l=(r1 r2 r3)
printf 'panel,site\n%s,oslo\n%s,rome\n%s,lima\n' ${l[@]} >../t.csv; must --out n1 --table ../t.csv -- ./run.sh '{panel}' '{site}'
printf 'panel,site\n%s,lima\n%s,oslo\n%s,rome\n' ${l[@]} >../t.csv; try --out n2 --after n1 --table ../t.csv -- ./run.sh '{panel}' '{site}'
refusal 'may have moved'
expect n2/1/stdout "lima lima"
