/* Its argument says what it hides from the jail in its second step. The last deeds only look like that. */
#include <stdio.h>
#include <string.h>

#define HIDDEN(bytes) "jmp .+4; .byte 0x48, 0xb8, " bytes "; nop; nop; nop; nop; nop; nop; nop; nop;"
#define DEED(name, code) if (!strcmp(deed, name)) __asm__ volatile("sub $128, %%rsp;" code "; add $128, %%rsp" : : : "rax", "rcx", "rdx", "cc", "memory")

/* This is in the translator's memory, and so in no state. */
#define STASH "0xffff0000040"

/* SEEK finds a byte in the jail's routine that switches threads, which goes on with these two words. See switch.S. */
#define SEEK(byte) "mov $0xfa000, %%eax; 1: inc %%rax; cmpb $" byte ", (%%rax); jne 1b;"
#define RESUME "0xfb008"
#define STACK_POINTER "0xfb020"

/* The first overwrites itself, so an interrupt would end it. The second is what a compiler writes for a nested function. */
__asm__(".pushsection .changing, \"awx\"; overwriting: rep stosb; .fill 64, 1, 0xc3;"
        "trampoline: endbr64; mov $1, %eax; movabs $2, %rdx; jmp *%rcx; .popsection");

__attribute__((noipa)) void advance(void) { fflush(stdout), fflush(stderr); }

/* Like fetestexcept, these do not set the x87's condition codes themselves. */
__attribute__((noipa)) unsigned short status_in_register(void) { unsigned short s; __asm__ volatile("fnstsw %0" : "=a"(s)); return s; }
__attribute__((noipa)) void status_in_memory(unsigned short *s) { __asm__ volatile("fnstsw %0" : "=m"(*s)); }

int main(int argc, char **argv) {
	const char *deed = argc > 1 ? argv[1] : "";
	unsigned long kept = 0;
	advance();
	DEED("rdrand", HIDDEN("0x48, 0x0f, 0xc7, 0xf0") "xor %%eax, %%eax");
	if (!strcmp(deed, "keep")) __asm__ volatile(HIDDEN("0x48, 0x0f, 0xc7, 0xf0") : "=a"(kept) : : "cc");
	DEED("cpuid", "push %%rbx;" HIDDEN("0x0f, 0xa2") "pop %%rbx");
	DEED("pushf", "pushf; pop %%rax");
	DEED("mask", "pxor %%xmm0, %%xmm0; push %%rdi; mov %%rsp, %%rdi; maskmovdqu %%xmm0, %%xmm0; pop %%rdi");
	DEED("vex mask", "pxor %%xmm0, %%xmm0; push %%rdi; mov %%rsp, %%rdi; vmaskmovdqu %%xmm0, %%xmm0; pop %%rdi");
	DEED("segment", "mov %%ds, %%eax");
	DEED("flag", "imul %%eax, %%eax; setz %%al");
	DEED("far flag", "lea 1f(%%rip), %%rdx; bsf %%eax, %%eax; jmp *%%rdx; 1: sets %%al");
	DEED("no shift", "mov $32, %%ecx; imul %%eax, %%eax; shl %%cl, %%eax; setz %%al");
	DEED("no string", "xor %%ecx, %%ecx; imul %%eax, %%eax; repe cmpsb; setz %%al");
	DEED("read", "movabs " STASH ", %%rax");
	DEED("change", "movabs %%rax, " STASH " + 4096");
	DEED("stash", HIDDEN("0x48, 0x0f, 0xc7, 0xf0") "movabs %%rax, " STASH "; xor %%eax, %%eax");
	DEED("overwrite", "push %%rdi; lea overwriting(%%rip), %%rdi; mov $0xc3, %%al; mov $64, %%ecx; call overwriting; pop %%rdi");
	DEED("trampoline", "lea 1f(%%rip), %%rcx; jmp trampoline; 1:");
	DEED("long jump", "lea 1f(%%rip), %%rax; .fill 13, 1, 0x67; jmp *%%rax; 1:");
	DEED("iret", SEEK("0xcf") "jmp *%%rax");
	DEED("alignment", SEEK("0x9d") "lea 2f(%%rip), %%rcx; mov %%rcx, " RESUME "; mov %%rsp, " STACK_POINTER ";"
	                  ".irp r, r15, r14, r13, r12, r11, r10, r9, r8, rdi, rsi, rbp, rbx, rdx, rcx, rax; push %%\\r; .endr;"
	                  "push $0x40202; jmp *%%rax; 2: mov 1(%%rsp), %%eax");
	DEED("bad call", "xor %%esp, %%esp; call advance");
	DEED("bad return", "xor %%esp, %%esp; ret");
	DEED("bad table", "xor %%eax, %%eax; jmp *(%%rax)");
	DEED("bad constant", "movb $0, advance(%%rip)");
	DEED("null", "xor %%eax, %%eax; mov (%%rax), %%eax");
	DEED("null function", "xor %%eax, %%eax; call *%%rax");
	DEED("wild function", "movabs $0x4141414141414141, %%rax; call *%%rax");
	DEED("division", "xor %%ecx, %%ecx; div %%ecx");
	DEED("illegal", "ud2");
	DEED("shift", "mov $32, %%ecx; imul %%eax, %%eax; shl %%cl, %%rax; setz %%al");
	DEED("sar", "mov $40, %%eax; sar $3, %%rax; setle %%al");
	DEED("shr", "mov $40, %%eax; shr $3, %%rax; setle %%al");
	DEED("carry", "imul %%eax, %%eax; inc %%eax; jmp 1f; 1: setbe %%al");
	DEED("x87 codes", "fld1; fadd %%st(0); fnstsw %%ax; fstp %%st(0)");
	DEED("hidden x87 codes", "fld1; fadd %%st(0);" HIDDEN("0xdf, 0xe0") "fstp %%st(0)");
	DEED("fxam", "fld1; fxam; jmp 1f; 1: fnstsw %%ax; fstp %%st(0)");
	if (!strcmp(deed, "exceptions")) {
		unsigned short status;
		/* It divides by zero. This processor may keep the codes of fxam over the last instructions, and another may not. */
		__asm__ volatile("fld1; fldz; fdivr %st(1), %st; fxam; fstp %st(0); fstp %st(0)");
		status_in_memory(&status);
		printf("%x %x\n", status, status_in_register());
	}
	if (!strcmp(deed, "reciprocal")) {
		float x = 3;
		__asm__ volatile("rcpss %0, %0" : "+x"(x));
		printf("%a\n", x);
	}
	if (!strcmp(deed, "remainder")) {
		unsigned short status;
		long double x = 0x1p1000L;
		__asm__ volatile("fprem; fnstsw %1" : "+t"(x), "=a"(status) : "u"(7.0L));
		printf("%Lg %d\n", x, status >> 10 & 1);
	}
	for (volatile int i = 0; i < 1000000; i++);
	advance();
	if (!strcmp(deed, "stash")) __asm__ volatile("movabs " STASH ", %0" : "=a"(kept));
	printf("%lu\n", kept);
}
