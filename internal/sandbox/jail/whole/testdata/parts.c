/* It asks xsave and xrstor for every part that a processor may have, with an area that ends where its memory does. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

int main(int argc, char **argv) {
	enum { PAGE = 4096, AREA = 832, HEADER = 512 };
	char *area = (char *)mmap(0, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + PAGE - AREA;
	mprotect(area + AREA, PAGE, PROT_NONE);
	__asm__ volatile("xsave %0" : "+m"(*(char(*)[AREA])area) : "a"(-1), "d"(-1));
	if (argc > 1) area[HEADER + atoi(argv[1]) / 8] |= 1 << atoi(argv[1]) % 8;
	__asm__ volatile("xrstor %0" : : "m"(*(char(*)[AREA])area), "a"(-1), "d"(-1));
	puts("restored");
}
