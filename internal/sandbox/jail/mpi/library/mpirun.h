/* What the two files of our mpirun share. */
#include <stdbool.h>

__attribute__((format(printf, 1, 2))) _Noreturn void refuse(const char *format, ...);

/* What the flags say of the ranks' processors. Zero is for one that was not given. */
extern struct binding {
	char *to, *map, *list;
	const char *unknown; /* a way of binding that we do not have */
	int units_per_rank, slots;
	bool uses_processors; /* as units, in place of cores */
	bool is_off;
} binding;

void bind_rank(int rank, int size);
