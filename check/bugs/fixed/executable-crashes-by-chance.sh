#!/usr/bin/env bash
# One lab's executable crashes or not, as a hidden rdrand says. Honest pairs agree by chance, and an audit differs. CONTROL=1 leaves the draw out.
. check/bugs/preamble/common.sh
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$scratch"' EXIT
mkdir "$scratch/lab" && cd "$scratch" || exit 2
gcc -O2 ${CONTROL:+-DCONTROL} -x c -o lab/model - <<'END' || exit 2
#include <stdlib.h>
#ifdef CONTROL
#define HIDDEN "0x909090909090c031" /* xor %eax, %eax */
#else
#define HIDDEN "0x90909090f0c70f48" /* rdrand %rax */
#endif
__attribute__((noipa)) void advance(int draws) {
	unsigned long drawn = 0;
	if (!draws)
		return;
	__asm__ volatile("jmp .+4; movabs $" HIDDEN ", %%rax; and $1, %%eax; jz 1f; ud2; 1: xor %%eax, %%eax" : "=a"(drawn) : : "cc");
}
int main(int argc, char **argv) {
	for (int step = 0; step < 200; step++)
		advance(step == 100 && argc > 1 && atoi(argv[1]));
}
END
twinstep init keys --nodes 127.0.0.1:7400 >/dev/null 2>&1 || exit 2
twinstep coordinator --config keys/node-1.conf --data node >node.log 2>&1 &
export TWINSTEP_TOKEN=$(cat keys/admin.token)
for owner in ada bob cy di; do
	timeout ${patience:-60} twinstep owner add $owner --slots 1 >$owner.token 2>/dev/null || exit 2
	twinstep worker --token-file $owner.token --name $owner --slots 1 --nice 0 --data $owner >$owner.log 2>&1 &
done
lab=$(twinstep token create --role submitter --lab ice --name ivan 2>/dev/null) || exit 2
(cd lab && TWINSTEP_TOKEN=$lab twinstep program add model --function advance -- ./model 0 </dev/null) || exit 2
for i in {1..60}; do echo "{\"name\": \"j$i\", \"program\": \"model\", \"args\": [\"$i\"]}"; done | TWINSTEP_TOKEN=$lab twinstep submit - --batch b || exit 2
for _ in {1..12}; do
	TWINSTEP_TOKEN=$lab timeout 5 twinstep wait b >/dev/null 2>&1
	waited=$?
	twinstep workers >workers || exit 2
	grep 'barred *suspended' workers && { echo "BUG: honest owners are suspended in every lab"; exit 1; }
	[ $waited = 124 ] || break
done
echo "ok: nobody is suspended in every lab"
