#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A model polls with waitpid(WNOHANG) for a child that runs `sleep N`. At home member 1 takes a second. It gets 150 s to end, or to fail by name.
# With CONTROL=1 the model waits without polling. Needs gcc.
. "$here/common.bash"
cc -O2 -DCONTROL=${CONTROL:-0} -o model -xc - <<'END' || unsure "no C compiler"
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char **arg) {
	int status, child = fork();
	if (child == 0) return execlp("sleep", "sleep", arg[1], NULL);
	while (waitpid(child, &status, CONTROL ? 0 : WNOHANG) == 0) {}
	printf("the child ended with %d\n", status);
}
END
native 1 ./model 1
limit=150 lab -- ./model '{0,1}'
[ $status != 124 ] || bad "a job of one second has not ended after 150 s: $(ts status 2>&1 | tail -3)"
same 1 stdout
