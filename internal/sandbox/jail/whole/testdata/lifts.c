/* Generates a function that gets a meter, changes or moves it by each route, and prints what it then finds there. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, RW = PROT_READ | PROT_WRITE, RX = PROT_READ | PROT_EXEC, NEW = MAP_PRIVATE | MAP_ANONYMOUS };

/* mov $1, %eax; add $2, %eax; ret. The other jumps between a cmp and the jump that reads its flags, which therefore has no room for a meter. */
static const char plain[] = "\xb8\x01\0\0\0\x83\xc0\x02\xc3";
static const char entered[] = "\x31\xc0\xeb\x02\x39\xff\x0f\x94\xc0\xc3"; /* xor %eax, %eax; jmp over; cmp %edi, %edi; over: sete %al; ret */

static unsigned char *generate(const char *code) {
	unsigned char *page = mmap(0, PAGE, RW, NEW, -1, 0);
	memcpy(page, code, code == plain ? sizeof plain : sizeof entered), mprotect(page, PAGE, RX);
	return page;
}

static int run(unsigned char *page) { return ((int (*)(void))page)(); }

/* A change of rights must bring back nothing that was there before. */
static void show(unsigned char *page) {
	mprotect(page, PAGE, RW);
	for (int i = 0; i < sizeof plain; i++) printf("%02x", page[i]);
	puts("");
}

__attribute__((noipa)) void advance(void) { asm volatile("addq $0x12345678, %%rax" : : : "rax", "cc"); }

int main(int argc, char **argv) {
	unsigned char *page = generate(plain);
	if (argc > 1) return printf("%02x", page[0]), 0;
	printf("%d\n", run(page)), show(page);
	madvise(page = generate(plain), PAGE, MADV_DONTNEED), show(page);
	show(mmap(generate(plain), PAGE, RX, NEW | MAP_FIXED, -1, 0));
	munmap(page = generate(plain), PAGE), show(mmap(page, PAGE, RX, NEW | MAP_FIXED, -1, 0));
	page = mremap(generate(plain), PAGE, 64 * PAGE, MREMAP_MAYMOVE), printf("%d\n", run(page)), show(page);
	pwrite(open("/proc/self/mem", O_RDWR), "\x07", 1, (long)(page = generate(plain)) + 7), printf("%d\n", run(page)), show(page);
	printf("%d\n", run(generate(entered)));
}
