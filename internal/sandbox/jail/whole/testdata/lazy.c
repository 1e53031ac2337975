/* As MKL does, a library calls a function that only a later one has. The linker binds that in the middle of the call, whose registers it must keep. */
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>

typedef double four __attribute__((vector_size(32)));

#if defined FIRST
four later(four), never(four);
four rare(four x) { return never(x); }
four first(four x) { return later(x + x); }
#elif defined LATER
four later(four x) { return x * x; }
#else
int main(int argc, char **argv) {
	void *library = dlopen(argv[1], RTLD_LAZY);
	if (!library || !dlopen(argv[2], RTLD_LAZY | RTLD_GLOBAL)) return puts("it does without"), 0;
	for (volatile int i = 0; i < 20000000; i++);
	four x = ((four(*)(four))dlsym(library, "first"))((four){1, 2, 3, 4});
	for (volatile int i = 0; i < 20000000; i++);
	printf("%g %g %g %g\n", x[0], x[1], x[2], x[3]);
}
#endif
