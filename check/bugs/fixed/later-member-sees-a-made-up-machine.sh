#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../open/cluster.bash"
# Members 2 to 5 print the machine's memory, the umask, the host's name and a variable that the lab has set. Each must equal a native run, or fail by name.
# With CONTROL=1 they ask for none of those. Needs gcc.
. "$here/../open/known/common.bash"
cluster; hire ada; hire bob; mkdir lab; cd lab
cc -w -o model -DOFF=${CONTROL:-0} -xc - <<'END' || unsure "no C compiler"
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **arg) {
	char host[99];
	switch (OFF ? 1 : atoi(arg[1])) {
	case 2: printf("%ld MiB", sysconf(_SC_PHYS_PAGES) >> 8); break;
	case 3: printf("umask %o", umask(0)); break;
	case 4: gethostname(host, 99), printf("host %s", host); break;
	case 5: printf("stack %s", getenv("OMP_STACKSIZE") ?: "unset"); break;
	}
}
END
umask 027; export OMP_STACKSIZE=64M
variables=OMP_STACKSIZE=64M lab -- ./model '{1..5}'; status=$?
[ -d runs/1 ] || unsure "$(tail -3 ../said)"
wrong=
for m in 2 3 4 5; do [ ! -d runs/$m ] || ./model $m | cmp -s - runs/$m/stdout || wrong+=" $m ($(cat runs/$m/stdout))"; done
[ -z "$wrong" ] || bad "exec exited $status, and these members differ from a native run:$wrong"
good "exec exited $status, and no saved output differs"
