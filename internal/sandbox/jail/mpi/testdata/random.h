/* For programs that take "SEED ROUNDS" and make random calls among their ranks. Each rank writes what it got to a file of its own, which must
 * be the same with every MPI. So no result depends on who comes first, and every sum is exact. */
#include "types.h"
#include <stdarg.h>
#include <stdio.h>
#include <string.h>

enum { N = 1 << 17, MOST = 64 };
static int from[N], to[N], rank, size;
static MPI_Comm comm;
static FILE *out;

#ifdef OPEN_MPI
enum { IS_OPEN_MPI = 1 };
#else
enum { IS_OPEN_MPI = 0 };
#endif

#define EACH(count) for (int i = 0; i < count; i++)
#define IGNORED MPI_STATUS_IGNORE

/* Prints a digest of all that may have been received, and forgets that. */
static void show(const char *format, ...) {
	unsigned long digest = 0;
	va_list arguments;
	va_start(arguments, format);
	EACH(N) digest = digest * 1000003 + to[i];
	vfprintf(out, format, arguments), fprintf(out, " as %d of %d: %lx\n", rank, size, digest), fflush(out);
	EACH(N) to[i] = (i + 3 * rank) % 5 - 1;
}

static inline void show_status(MPI_Status *s, MPI_Datatype type) {
	int count, elements;
	MPI_Get_count(s, type, &count), MPI_Get_elements(s, type, &elements);
	fprintf(out, "source %d, tag %d, count %d, elements %d\n", s->MPI_SOURCE, s->MPI_TAG, count, elements);
}

/* A random datatype, and how many ints it has and spans. It never reaches more than MARGIN before its start. */
static MPI_Datatype type;
static int ints, span;
enum { MARGIN = 64 };
#define FROM (from + MARGIN)
#define TO (to + MARGIN)

static void pick_type(void) {
	MPI_Aint lower, extent;
	type = some_type(pick(3)), MPI_Type_commit(&type);
	MPI_Type_size(type, &ints), MPI_Type_get_extent(type, &lower, &extent);
	ints /= sizeof(int), span = extent / sizeof(int);
}

/* Calls either form. */
#define EITHER(Name, name, ...) do { \
	MPI_Request request; \
	if (pick(2)) MPI_##Name(__VA_ARGS__, comm); \
	else MPI_I##name(__VA_ARGS__, comm, &request), MPI_Wait(&request, IGNORED); \
	show(#name); \
} while (0)

/* Composes the maps x -> a x + b, which do not commute. A gap lies between a and b. */
static inline void compose(void *left, void *right, int *count, MPI_Datatype *unused) {
	unsigned (*f)[3] = left, (*g)[3] = right;
	EACH(*count) g[i][2] += g[i][0] * f[i][2], g[i][0] *= f[i][0];
}

static void begin(int *argc, char ***argv) {
	char name[32];
	MPI_Init(argc, argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	sprintf(name, "rank-%d", rank), out = fopen(name, "w");
	EACH(N) from[i] = 1000000 * rank + i;
}

static void begin_round(char **argv, int round) {
	seed = 100000 * atoi(argv[1]) + round, comm = MPI_COMM_WORLD;
	MPI_Barrier(comm), MPI_Comm_rank(comm, &rank), MPI_Comm_size(comm, &size), fprintf(out, "round %d\n", round);
}
