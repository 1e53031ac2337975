#!/usr/bin/env bash
# Member 2 writes to a static variable that it has made read-only, and crashes at home. CONTROL=1 takes the page from the heap.
. check/bugs/preamble/common.sh
mkdir "$scratch/lab" && cd "$scratch/lab" || exit 2
cc -x c -o model - <<'END' || exit 2
#include <stdlib.h>
#include <sys/mman.h>
static _Alignas(4096) char table[4096];
int main(int argc, char **argv) {
	char *page = *argv[1] == 'h' ? aligned_alloc(4096, 4096) : table;
	if (*argv[2] == '2')
		mprotect(page, 4096, PROT_READ);
	*(volatile char *)page = 1;
}
END
timeout -s KILL ${patience:-120} twinstep exec --out "$scratch/runs" -- ./model "${CONTROL:+heap}static" '{1..2}' </dev/null >"$scratch/log" 2>&1
case $? in
0) echo "BUG: member 2 is accepted"; exit 1 ;;
3) echo "ok: member 2 has failed" ;;
*) cat "$scratch/log"; exit 2 ;;
esac
