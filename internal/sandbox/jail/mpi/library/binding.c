/* Gives each rank as many processors as the lab's launcher would. That places no rank, but libraries choose their numbers of threads by it. */
#define _GNU_SOURCE
#include "jail.h"
#include "mpirun.h"
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

struct binding binding;

enum { NO_PART = -1 };

/* Takes a text such as "socket:PE=4". */
static int part_named(const char *text) {
	static const struct { const char *name; int part; } parts[] = {
		{"hwthread", PROCESSOR}, {"rr", PROCESSOR}, {"core", CORE}, {"l1cache", CORE}, {"l2cache", CORE}, {"l3cache", CACHE}, {"numa", MEMORY_NODE}, {"socket", PACKAGE}, {"package", PACKAGE},
		{"", NO_PART}, {"none", NO_PART}, {"slot", NO_PART}, {"node", NO_PART}, {"ppr", NO_PART}, {"seq", NO_PART}, {"board", NO_PART}, {"machine", NO_PART},
	};
	size_t length = strcspn(text, ":");
	for (int i = 0; i < sizeof parts / sizeof *parts; i++)
		if (strlen(parts[i].name) == length && !strncasecmp(text, parts[i].name, length)) return parts[i].part;
	binding.unknown = text;
	return NO_PART;
}

static int size_of(int part, int index) {
	long size = syscall(PART_CALL, (long)part, (long)index);
	return size > 0 ? size : 0;
}

static int count_of(int part) {
	int n = 0;
	while (size_of(part, n)) n++;
	return n;
}

/* A job's processors are numbered part by part. */
static int first_in(int part, int index) {
	int first = 0;
	while (index-- > 0) first += size_of(part, index);
	return first;
}

static void add_parts(cpu_set_t *set, int part, int index, int count) {
	for (int all = count_of(part); all > 0 && count-- > 0; index++)
		for (int first = first_in(part, index % all), left = size_of(part, index % all); left > 0; left--) CPU_SET(first + left - 1, set);
}

/* Reads numbers and ranges, as long as the separator joins them. */
static void add_list(cpu_set_t *set, char *text, char separator) {
	do
		for (long first = strtol(text, &text, 10), last = *text == '-' ? strtol(text + 1, &text, 10) : first; first <= last && first < CPU_SETSIZE; first++) CPU_SET(first, set);
	while (*text++ == separator);
}

#ifdef OPEN_MPI
static void choose(cpu_set_t *set, int rank, int size) {
	const char *modifier = strcasestr(binding.map ?: "", "pe=");
	int unit = binding.uses_processors ? PROCESSOR : CORE, each = modifier ? atoi(modifier + 3) : binding.units_per_rank;
	int usual = size <= 2 ? unit : MEMORY_NODE, map = part_named(binding.map ?: ""), part = binding.to ? part_named(binding.to) : map == NO_PART ? usual : map;
	if (binding.list) {
		cpu_set_t units = {0};
		add_list(&units, binding.list, ',');
		for (int i = 0; i < CPU_SETSIZE; i++)
			if (CPU_ISSET(i, &units)) add_parts(set, unit, i, 1);
		return;
	}
	if (part == NO_PART || (!binding.to && size > (binding.slots ?: count_of(unit))) || count_of(part) == 0) return;
	if (each > 0) return add_parts(set, unit, rank * each, each);
	if (map == NO_PART) map = binding.map ? unit : usual;
	if (map >= part) return add_parts(set, part, rank, 1);
	int index = 0;
	for (int processor = first_in(map, rank % count_of(map)); size_of(part, index + 1) && processor >= size_of(part, index);) processor -= size_of(part, index++);
	add_parts(set, part, index, 1);
}
#else
static void choose(cpu_set_t *set, int rank, int size) {
	if (!binding.to) return;
	char *rest = strchr(binding.to, ':');
	if (!strncmp(binding.to, "user:", 5)) {
		char *own = rest;
		while (rank-- > 0) own = strchr(own + 1, ',') ?: rest;
		return add_list(set, own + 1, '+');
	}
	int part = part_named(binding.to), each = rest ? atoi(rest + 1) : 1;
	if (part != NO_PART) add_parts(set, part, rank * each, each);
}
#endif

void bind_rank(int rank, int size) {
	cpu_set_t set = {0};
	if (binding.is_off) return;
	choose(&set, rank, size);
	if (binding.unknown && !getenv("OMP_NUM_THREADS")) refuse("it cannot tell how many cores %.60s gives a rank: leave that out, or set OMP_NUM_THREADS", binding.unknown);
	if (CPU_COUNT(&set) > 0) sched_setaffinity(0, sizeof set, &set);
}
