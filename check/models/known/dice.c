/* dice N: unless N is 0, it crashes or not, as an rdrand says that is hidden inside another instruction. -DCONTROL leaves the draw out. */
#include <stdlib.h>
#ifdef CONTROL
#define HIDDEN "0x909090909090c031" /* xor %eax, %eax */
#else
#define HIDDEN "0x90909090f0c70f48" /* rdrand %rax */
#endif

__attribute__((noipa)) void advance(int draws) {
	unsigned long drawn = 0;
	if (draws)
		__asm__ volatile("jmp .+4; movabs $" HIDDEN ", %%rax; and $1, %%eax; jz 1f; ud2; 1: xor %%eax, %%eax" : "=a"(drawn) : : "cc");
}

int main(int argc, char **argv) {
	for (int step = 0; step < 200; step++)
		advance(step == 100 && argc > 1 && atoi(argv[1]));
}
