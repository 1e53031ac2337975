/* Runs the machine code that its argument names, on a page that it can also write to. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

enum { PAGE = 4096, ALL = PROT_READ | PROT_WRITE | PROT_EXEC };
static volatile int flag;
static void *raiseFlag(void *unused) { flag = 1; return unused; }

__attribute__((noinline)) void advance(void) { static long calls; asm volatile("addq $0x12345678, %0" : "+m"(calls)); }

#define SEVEN_PREFIXES "\x2e\x2e\x2e\x2e\x2e\x2e\x2e"
#define DEED(name, code) {name, code, sizeof code - 1}
static const struct { const char *name, *code; size_t size; } deeds[] = {
	DEED("rdrand", "\x0f\xc7\xf0\x31\xc0\xc3"),
	DEED("pushf", "\x9c\x58\x31\xc0\xc3"),
	DEED("xsave", "\x0f\xae\x84\x24\xf8\xfb\xff\xff\x31\xc0\xc3"),
	DEED("undefined flag", "\x0f\xaf\xc0\x89\x46\x40\x0f\x94\xc0\x31\xc0\xc3"), /* imul; a write to the next page, which is sealed; setz */
	DEED("own page", "\xc6\x05\x40\0\0\0\x01\xc3"),
	DEED("trap", "\xcc"),
	DEED("cpuid", "\x53\xb8\x01\0\0\0\x0f\xa2\x5b\xc3"),
	DEED("reciprocal", "\x6a\x03\xf3\x0f\x2a\x04\x24\x58\x0f\x53\xc0\x66\x0f\x7e\xc0\xc3"), /* of 3 */
	DEED("spin", "\x83\x3f\x00\x74\xfb\x31\xc0\xc3"),
	DEED("flags with threads", "\xb8\x18\0\0\0\xf9\x0f\x05\x0f\x92\xc0\xc3"), /* stc; sched_yield; setc */
	DEED("spoil", "\xf3\x90\x48\xb8\0\0\0\xf0\xff\x0f\0\0\x48\xc7\x00\0\x01\0\0\x31\xc0\xc3"), /* pause; it lowers the translator's count */
	DEED("long jump", SEVEN_PREFIXES SEVEN_PREFIXES "\xeb\0\x31\xc0\xc3"), /* of 16 bytes, which is one too many */
	DEED("long load", SEVEN_PREFIXES "\x2e\x2e\x2e\x8b\x05\0\0\0\0\x31\xc0\xc3"), /* likewise, with a relative operand */
	DEED("longest jump", SEVEN_PREFIXES "\x2e\x2e\x2e\xe9\0\0\0\0\x31\xc0\xc3"),
	DEED("many pages", "\x31\xc0\xc3"),
};

int main(int argc, char **argv) {
	size_t pages = strcmp(argv[1], "many pages") ? 2 : 9000, n = 0;
	char *code = mmap(0, pages * PAGE, ALL, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	while (strcmp(deeds[n].name, argv[1])) n++;
	memcpy(code, deeds[n].code, deeds[n].size);
	for (size_t page = 1; page < pages; page++) code[page * PAGE] = 0xc3, ((void (*)(void))code + page * PAGE)();
	pthread_t thread;
	if (advance(), !strcmp(argv[1], "spin") || strstr(argv[1], "threads")) pthread_create(&thread, 0, raiseFlag, 0);
	int result = ((int (*)(volatile int *, char *))code)(&flag, code + PAGE);
	advance(), printf("%x", result);
}
