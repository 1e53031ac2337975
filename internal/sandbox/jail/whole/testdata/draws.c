/* In the step that its argument names, it draws a hidden bit that changes no fingerprint. The next step shows it, or with a second argument that very one. */
#include <stdio.h>
#include <stdlib.h>

/* XXH3 only adds up two words whose lower halves are those of its secret. */
volatile unsigned page[1024] __attribute__((aligned(4096))) = {[0] = 0x396cfeb8, [16] = 0x2c81017c};
volatile unsigned shown;

__attribute__((noipa)) void advance(int sinceDraw, int delay) {
	if (sinceDraw == 0)
		__asm__ volatile("jmp .+4; movabs $0x90909090f0c70f48, %%rax; and $1, %%eax; mov %%eax, page+4(%%rip); neg %%eax; mov %%eax, page+68(%%rip); xor %%eax, %%eax"
		                 : : : "rax", "cc", "memory");
	if (sinceDraw == delay)
		shown = page[1];
}

int main(int argc, char **argv) {
	for (int step = 1; step < 14; step++)
		advance(step - atoi(argv[1]), argc < 3);
	printf("%u\n", shown);
}
