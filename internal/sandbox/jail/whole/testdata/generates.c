/* Makes random code from a seed, changes it by every route that Linux has, and runs it after each change.
 * What it prints is the same outside the jail. What depends on the processor stays in its memory.
 * It has no C library, which would take longer to start than all the rest. */
#include <stddef.h>
#include <sys/syscall.h>

typedef unsigned char byte;
typedef unsigned long word;
enum { PAGE = 4096, SIZE = 3 * PAGE, R = 1, RW = 3, RX = 5, RWX = 7, SHARED = 1, PRIVATE = 2, FIXED = 0x10, ANONYMOUS = 0x20 };

static long call(long number, long a, long b, long c, long d, long e, long f) {
	register long r10 asm("r10") = d, r8 asm("r8") = e, r9 asm("r9") = f;
	asm volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
	return number;
}
#define CALL(name, a, b, c, d, e, f, ...) call(SYS_##name, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f))
#define SYS(...) CALL(__VA_ARGS__, 0, 0, 0, 0, 0, 0)

static void copy(void *to, const void *from, size_t n) { asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(n) : : "memory"); }

static word state, sum;
static unsigned below(unsigned n) { return ((state = state * 6364136223846793005 + 1442695040888963407) >> 33) % n; }

/* A region has a function near the end of its first page, and a leaf that returns a constant on its last. */
enum { LEAF = 2 * PAGE + 64, LEAF_CONSTANT = LEAF + 1, FLOATS = LEAF + 64 };
enum kind { PLAIN, FILED, COMMON, BREAK, KINDS };
static struct region {
	byte *at, want[SIZE];
	enum kind kind;
	int rights, file, entry, end, constantAt, patchesLeaf;
} regions[KINDS];

static byte *out;
static void bytes(const char *code, size_t n) { copy(out, code, n), out += n; }
#define CODE(text) bytes(text, sizeof text - 1)
static void number(unsigned n) { bytes((char *)&n, 4); }
static void distance(struct region *r, int to) { number(r->want + to - out - 4); }

/* These add to (%rdi) what depends on the processor. */
static void pinned(struct region *r) {
	const char *sumOfFloats = "\x66\x0f\x7e\xc2\x01\x17"; /* movd %xmm0, %edx; add %edx, (%rdi) */
	switch (below(12)) {
	case 0: CODE("\x50\x53\xb8\x01\0\0\0\x0f\xa2\x01\x07\x01\x0f\x5b\x58"); return; /* cpuid */
	case 1: CODE("\x50\x31\xc9\x0f\x01\xd0\x01\x07\x58"); return;                   /* xgetbv */
	case 2: CODE("\x50\x0f\x31\x01\x07\x58"); return;                               /* rdtsc */
	case 3: CODE("\xf3\x0f\x2a\xc0\x0f\x53\xc0"); break;                            /* cvtsi2ss; rcpps */
	case 4: CODE("\xf3\x0f\x52\x05"), distance(r, FLOATS); break;                   /* rsqrtss floats(%rip) */
	case 5: CODE("\xc5\xfc\x52\x05"), distance(r, FLOATS), CODE("\xc5\xf8\x77"); break; /* vrsqrtps; vzeroupper */
	case 6: CODE("\xc4\xe1\x78\x53\x05"), distance(r, FLOATS); break;               /* vrcpps, with the long prefix */
	case 7: CODE("\xf3\x0f\x2a\xc0\xeb\x01\xba\x0f\x53\xc0\x90"); break;            /* rcpps inside a mov */
	case 8: CODE("\x50\xdb\x04\x24\xd9\xfe\xdb\x7f\x08\x58"); return;               /* fildl; fsin; fstpt 8(%rdi) */
	case 9: CODE("\x50\xdb\x04\x24\xd9\xeb\xd9\xf1\xdb\x7f\x08\x58"); return;       /* fildl; fldpi; fyl2x; fstpt */
	case 10: CODE("\x50\xdb\x04\x24\xd9\xff\xdb\x7f\x08\x58"); return;      /* fildl; fcos; fstpt */
	default: CODE("\x50\xd9\xeb\x6a\x64\xdb\x04\x24\xd9\xe8\xd9\xfd\xdd\xd9\xd9\xf8\xdb\x7f\x08\xdd\xd8\x58\x58"); return; /* 2^100 fprem pi */
	}
	bytes(sumOfFloats, 6);
}

/* It computes in %eax, and may write to (%rsi). */
static void piece(struct region *r, int mayPin) {
	switch (below(mayPin ? 16 : 11)) {
	case 0: CODE("\x69\xc0"), number(below(1 << 30) | 1); break;                               /* imul $k */
	case 1: CODE("\x03\x05"), distance(r, r->constantAt); break;                               /* add constant(%rip) */
	case 2: CODE("\xb9"), number(1 + below(2000)), CODE("\x8d\x44\x40\x01\x83\xe9\x01\x75\xf7"); break; /* a loop */
	case 3: CODE("\x3d"), number(below(-1u)), CODE("\x89\x06\x83\xd0\x00"); break;             /* cmp; mov %eax, (%rsi); adc */
	case 4: CODE("\xe8"), distance(r, LEAF), CODE("\x01\xd0"); break;                          /* call leaf; add %edx, %eax */
	case 5:
		if (r->patchesLeaf) { /* a loop that writes to the leaf with live flags, and calls it */
			CODE("\xb9"), number(1 + below(3)), CODE("\x39\xe8\x89\x05"), distance(r, LEAF_CONSTANT), CODE("\x11\xe8\xe8");
			distance(r, LEAF), CODE("\x01\xd0\xe2\xed");
		}
		break;
	case 6: CODE("\x50\xb8\x6e\0\0\0\xf9\x0f\x05\x58\x83\xd0\x00"); break;                     /* stc; getppid; adc */
	case 7: /* a loop that reads the x87's codes after a place at which a step may end */
		CODE("\xd9\xee\xb9"), number(1 + below(600)), CODE("\xd9\xe5\x83\xc0\x01\x92\xdf\xe0\x0f\xb6\xc4\x24\x45\x01\xd0\xe2\xef\xdd\xd8");
		break;
	case 8: for (int n = below(40); n > 0; n--) CODE("\x90"); break;
	case 9: CODE("\x48\xba"), number(below(-1u) & 0x3f3f3f3f), number(0), CODE("\x01\xd0"); break; /* a long instruction */
	case 10: CODE("\x35\x0f\x31\0\0"); break;                                                  /* the bytes of rdtsc */
	case 11: CODE("\x35"), bytes("\x0f\xa2\0\0\xd9\xff\0\0\xf3\x90\0\0" + 4 * below(3), 4); break; /* and those of others */
	case 12: CODE("\xf3\x90\x83\xc0\x03"); break;                                              /* pause */
	default: pinned(r);
	}
}

static void generate(struct region *r) {
	int mayPin = below(2), isLone = below(5) == 0; /* it is then one pinned piece, which often lies on two pages */
	for (word *w = (word *)(r->want + r->entry); (byte *)w < r->want + r->end; w++) *w = 0;
	r->entry = PAGE - (isLone ? 12 + below(8) : below(100)), r->patchesLeaf = r->kind != FILED && below(3) == 0, out = r->want + r->entry;
	CODE("\x55\xbd\x07\0\0\0\xb8"); /* push %rbp; mov $7, %ebp; mov $constant, %eax */
	r->constantAt = out - r->want, number(below(-1u));
	if (isLone) pinned(r);
	else for (int n = below(9); n > 0; n--) piece(r, mayPin);
	CODE("\x01\xe8\x5d\xc3"); /* add %ebp, %eax; pop %rbp; ret */
	r->end = out - r->want, out = r->want + LEAF;
	CODE("\xba"), number(below(1 << 20)), CODE("\xc3"); /* mov $constant, %edx; ret */
	out = r->want + FLOATS;
	for (int n = 0; n < 8; n++) number(0x40000000 + below(1 << 23));
}

static void protect(struct region *r, int rights) { SYS(mprotect, r->at, SIZE, r->rights = rights); }
static void store(struct region *r) { copy(r->at + PAGE - 128, r->want + PAGE - 128, SIZE - PAGE); }
static int rightsToRun(struct region *r) { return r->patchesLeaf || r->kind != FILED && below(3) == 0 ? RWX : RX; }

static void map(struct region *r, int rights) {
	int flags = r->kind == FILED ? PRIVATE : r->kind == COMMON ? SHARED | ANONYMOUS : PRIVATE | ANONYMOUS;
	r->at = (byte *)SYS(mmap, r->at, SIZE, r->rights = rights, flags | (r->at ? FIXED : 0), r->kind == FILED ? r->file : -1);
}

static word processorsOwn[3];
static unsigned scratch;

static void run(struct region *r) {
	struct region *other = &regions[below(KINDS)];
	unsigned *target = other != r && other->rights == RWX ? (unsigned *)(other->at + LEAF_CONSTANT) : &scratch;
	sum = sum * 31 + ((unsigned (*)(word *, unsigned *))(r->at + r->entry))(processorsOwn, target);
}

static void await(void) {
	int status;
	SYS(wait4, -1, &status);
	sum = sum * 31 + status;
}

/* install brings a region's memory up to date. */
static void install(struct region *r) {
	if (r->kind == FILED) {
		SYS(pwrite64, r->file, r->want, SIZE);
		if (below(2)) map(r, RX);
		return;
	}
	switch (below(8)) {
	case 0: /* the kernel writes it */
		SYS(pwrite64, r->file, r->want, SIZE);
		if (r->rights != RWX) protect(r, RWX);
		SYS(pread64, r->file, r->at, SIZE);
		return;
	case 5: /* as Julia does */
		if (r->kind != COMMON) {
			int memory = SYS(open, "/proc/self/mem", 2);
			SYS(lseek, memory, r->at), SYS(write, memory, r->want, PAGE), SYS(write, memory, r->want + PAGE, PAGE);
			SYS(pwrite64, memory, r->want + 2 * PAGE, PAGE, r->at + 2 * PAGE), SYS(close, memory);
			if (r->patchesLeaf) protect(r, RWX);
			return;
		}
	case 1:
		if (r->kind == BREAK) SYS(brk, r->at), SYS(brk, r->at + SIZE), r->rights = RW;
		else SYS(munmap, r->at, SIZE), map(r, below(2) ? RW : RWX);
		break;
	case 2:
		if (r->kind != BREAK) map(r, below(2) ? RW : RWX);
		break;
	case 3:
		if (r->kind != COMMON) SYS(madvise, r->at, SIZE, 4); /* MADV_DONTNEED */
		break;
	case 4:
		if (r->kind == COMMON) { /* another process writes it */
			if (SYS(fork, 0) == 0) protect(r, RW), store(r), SYS(exit, 0);
			await();
			if (r->patchesLeaf) protect(r, RWX);
			return;
		} else if (r->kind == PLAIN && r->rights == RWX) { /* it grows, and so mostly moves */
			r->at = (byte *)SYS(mremap, r->at, SIZE, 2 * SIZE, 1);
			SYS(munmap, r->at + SIZE, SIZE);
		}
	}
	if (r->rights != RWX) protect(r, below(3) ? RW : RWX);
	if (store(r), r->rights != RWX || below(4) == 0) protect(r, rightsToRun(r));
}

static void change(struct region *r) {
	if (below(2)) generate(r);
	else out = r->want + (below(2) ? r->constantAt : LEAF_CONSTANT), number(below(1 << 20));
	install(r);
}

/* spin waits in generated code for a thread that begins there too. */
static void spin(void) {
	static volatile int flag;
	static byte *at;
	if (!at) {
		out = at = (byte *)SYS(mmap, 0, PAGE, RW, PRIVATE | ANONYMOUS, -1);
		CODE("\x49\x89\xfa\xbf\x00\x0f\x01\0\x31\xf6\xb8\x38\0\0\0\x0f\x05\x85\xc0\x74\x09"); /* mov %rdi, %r10; clone; jz child */
		CODE("\xf3\x90\x41\x83\x3a\x00\x74\xf8\xc3");                                   /* again: pause; cmpl $0, (%r10); jz again; ret */
		CODE("\x41\xff\x02\x31\xff\xb8\x3c\0\0\0\x0f\x05");                             /* child: incl (%r10); exit */
		SYS(mprotect, at, PAGE, RX);
	}
	flag = 0, ((void (*)(volatile int *))at)(&flag);
}

/* handle has a signal's handler in generated code, which returns to generated code. */
static void handle(void) {
	byte *at = out = (byte *)SYS(mmap, 0, PAGE, RWX, PRIVATE | ANONYMOUS, -1);
	CODE("\x48\xb8"), number((word)&sum), number((word)&sum >> 32), CODE("\x81\x00"), number(below(99)), CODE("\xc3"); /* addl $k, sum */
	struct { byte *handler; word flags; byte *restorer; word mask; } action = {at, 0x4000000, out, 0};
	CODE("\xb8\x0f\0\0\0\x0f\x05"); /* rt_sigreturn */
	void (*raise)(long, long) = (void *)out;
	CODE("\xb8\x3e\0\0\0\x0f\x05\xc3"); /* kill */
	SYS(rt_sigaction, 10, &action, 0, 8);
	raise(SYS(gettid, 0), 10);
	SYS(munmap, at, PAGE);
}

/* callWithScratch suits code that may be zeros, which add %al to (%rax). It returns %edx. */
static unsigned callWithScratch(byte *code) {
	unsigned result = 0;
	asm volatile("call *%2" : "+d"(result) : "a"(&scratch), "r"(code) : "memory", "cc");
	return result;
}

/* clear runs code, and then the zeros that the kernel has put in its place. With a file, it cuts that off, and crashes. */
static void clear(int file) {
	byte *at = (byte *)SYS(mmap, 0, 2 * PAGE, RWX, PRIVATE | ANONYMOUS, -1);
	out = at + PAGE - 2, CODE("\xff\xc2\xc3"); /* inc %edx; ret */
	if (file) SYS(pwrite64, file, at, PAGE), SYS(mmap, at, PAGE, RX, PRIVATE | FIXED, file);
	for (int n = 0; n < 2; n++) {
		sum += callWithScratch(at + PAGE - 2), file ? SYS(ftruncate, file, 0) : SYS(madvise, at, PAGE, 4);
	}
	SYS(munmap, at, 2 * PAGE);
}

/* inherit has one child write code, and the next run the zeros that its parent has there. It gets the host's process that the first has left. */
static void inherit(void) {
	byte *at = (byte *)SYS(mmap, 0, 2 * PAGE, RWX, PRIVATE | ANONYMOUS, -1);
	at[PAGE] = 0xc3;
	for (int n = 0; n < 2; n++, await()) {
		if (SYS(fork, 0) != 0) continue;
		if (n == 0) out = at + PAGE - 2, CODE("\xff\xc2");
		SYS(exit, callWithScratch(at + PAGE - 2));
	}
	SYS(munmap, at, 2 * PAGE);
}

/* crash runs what it has just run, once that is no longer allowed. */
static void crash(struct region *r) {
	run(r);
	switch (below(9)) {
	case 0: protect(r, R); break;
	case 1: protect(r, 0); break;
	case 2: r->kind == BREAK ? SYS(brk, r->at) : SYS(munmap, r->at, SIZE); break;
	case 3: r->kind == BREAK ? SYS(brk, r->at), SYS(brk, r->at + SIZE) : map(r, RW), store(r); break;
	case 4: SYS(mprotect, r->at + (r->entry < PAGE && below(2) ? 0 : r->end - 1 & -PAGE), PAGE, RW); break;
	case 5: clear(SYS(open, "cut", 01102, 0600)); break;
	case 7: /* brk gives what mmap has had */
		r->at = (byte *)(SYS(brk, 0) + 2 * PAGE & -PAGE), r->kind = PLAIN, map(r, RWX), store(r), run(r);
		SYS(munmap, r->at, SIZE), SYS(brk, r->at + SIZE), store(r);
		break;
	case 6: /* an instruction at the end of a page writes to the next */
		protect(r, RW), out = r->at + PAGE - 8, CODE("\xc6\x05\x10\0\0\0\0\xc3"), protect(r, RX);
		((void (*)(void))r->at + PAGE - 8)();
	default: protect(r, RX), *(volatile byte *)(r->at + r->entry) = 0;
	}
	run(r);
}

/* A build may name this, or put its meter here. */
__attribute__((noinline)) void advance(void) { asm volatile("addq $0x12345678, %0" : "+m"(sum)); }

static void print(word n) {
	char text[17] = {[16] = '\n'};
	for (int i = 15; i >= 0; i--, n >>= 4) text[i] = "0123456789abcdef"[n & 15];
	SYS(write, 1, text, sizeof text);
}

__attribute__((used)) static void begin(char **arguments) {
	for (char *digit = arguments[2]; *digit; digit++) state = state * 10 + *digit - '0';
	state *= 0x9e3779b97f4a7c15;
	for (struct region *r = regions; r < regions + KINDS; r++) r->kind = r - regions;
	for (int n = 4 + below(12); n > 0; n--) {
		struct region *r = &regions[below(below(2) ? KINDS : 2)];
		if (advance(), !r->at) {
			char name[] = {'a' + r->kind, 0};
			r->file = SYS(open, name, 01102, 0600), generate(r), SYS(pwrite64, r->file, r->want, SIZE);
			if (r->kind == BREAK) r->at = (byte *)(SYS(brk, 0) + PAGE - 1 & -PAGE), SYS(brk, r->at + SIZE), r->rights = RW;
			else map(r, r->kind == FILED ? RX : RW);
			if (r->kind != FILED) store(r), protect(r, rightsToRun(r));
			run(r);
		}
		switch (below(24)) {
		case 0: spin(); break;
		case 1: handle(); break;
		case 2:
			for (int children = 0; children < 2 && r->kind != COMMON && r->kind != FILED; children++) {
				if (below(2), SYS(fork, 0) == 0) change(r), run(r), SYS(exit, sum % 251);
				await();
			}
			break;
		case 3: { int rights = r->rights; protect(r, below(2)), protect(r, rights); break; }
		case 4: clear(0); break;
		case 5: inherit(); break;
		case 6: break;
		default: change(r);
		}
		run(r);
		if (n == 1 && below(6) == 0) print(sum), crash(r);
	}
	print(sum);
	SYS(exit_group, 0);
}

asm(".globl _start; _start: mov %rsp, %rdi; call begin");
