/* How the library ends a program. */
#include "library.h"
#include <elf.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>

void stop(const char *format, ...) {
	char message[256];
	va_list arguments;
	va_start(arguments, format);
	vsnprintf(message, sizeof message, format, arguments);
	va_end(arguments);
	fflush(NULL);
	dprintf(2, "twinstep's MPI: %s\n", message);
	signal(SIGABRT, SIG_DFL);
	abort(); /* which fails the whole job, so that no script goes on with half a result */
}

void lacks(const char *what) { stop("the program called %s, which this MPI does not have", what); }

/* Package mpi gives each function that we lack one of these stubs, of five bytes. A stub finds
 * its own name by looking for its address among the library's symbols. */
enum { STUB_BYTES = 5 };
__asm__(".pushsection .text\n"
	".globl twinstep_stubs\n"
	".type twinstep_stubs, @function\n"
	"twinstep_stubs:\n"
	".rept 2048\n"
	"call 1f\n"
	".endr\n"
	".size twinstep_stubs, . - twinstep_stubs\n"
	"1: mov (%rsp), %rdi\n"
	"and $-16, %rsp\n"
	"call stub_was_called\n"
	".popsection");

extern const Elf64_Dyn _DYNAMIC[] __attribute__((visibility("hidden")));
extern const char __ehdr_start[] __attribute__((visibility("hidden")));

static const void *dynamic_table(int tag) {
	const Elf64_Dyn *entry = _DYNAMIC;
	while (entry->d_tag != tag) entry++;
	uintptr_t base = (uintptr_t)__ehdr_start, address = entry->d_un.d_ptr;
	return (void *)(address < base ? base + address : address); /* some dynamic linkers have added the base */
}

__attribute__((used)) static void stub_was_called(const char *after_stub) {
	const Elf64_Sym *symbol = dynamic_table(DT_SYMTAB);
	while (__ehdr_start + symbol->st_value != after_stub - STUB_BYTES) symbol++;
	lacks((const char *)dynamic_table(DT_STRTAB) + symbol->st_name);
}
