/* Groups of ranks. */
#include "library.h"

const struct group *group_of(MPI_Group handle) {
	static const struct group empty;
	return handle == MPI_GROUP_EMPTY ? &empty : FIND(GROUP, handle);
}

void add_group(const struct group *g, MPI_Group *handle) {
	if (g->size == 0) *handle = MPI_GROUP_EMPTY;
	else ADD(handle, GROUP, duplicate(g, sizeof *g));
}

int rank_in(const struct group *g, int member) {
	EACH(g->size) if (g->members[i] == member) return i;
	return MPI_UNDEFINED;
}

int check_rank(int size, int rank) {
	if (rank < 0 || rank >= size) stop("the program addressed rank %d of %d: start it with mpirun -np N, for as many ranks as it needs", rank, size);
	return rank;
}

static bool has(const struct group *g, int member) { return rank_in(g, member) != MPI_UNDEFINED; }

static void choose(struct group *chosen, const struct group *from, int rank) {
	int member = from->members[check_rank(from->size, rank)];
	if (has(chosen, member)) stop("the program named rank %d twice for one group", rank);
	chosen->members[chosen->size++] = member;
}

static struct group *listed(struct group *chosen, MPI_Group from, int n, const int ranks[]) {
	EACH(n) choose(chosen, group_of(from), ranks[i]);
	return chosen;
}

static struct group *in_ranges(struct group *chosen, MPI_Group from, int n, int ranges[][3]) {
	EACH(n) {
		int first = ranges[i][0], last = ranges[i][1], stride = ranges[i][2];
		for (long rank = first; stride < 0 ? rank >= last : rank <= last; rank += stride) choose(chosen, group_of(from), rank);
	}
	return chosen;
}

/* Appends those of a that are in b, or those that are not. */
static struct group *sifted(struct group *to, const struct group *a, const struct group *b, bool are_in) {
	EACH(a->size) if (has(b, a->members[i]) == are_in) to->members[to->size++] = a->members[i];
	return to;
}

#define NO_RANKS &(struct group){0}

int compare_groups(const struct group *a, const struct group *b) {
	if (a->size != b->size || sifted(NO_RANKS, a, b, false)->size > 0) return MPI_UNEQUAL;
	return memcmp(a->members, b->members, a->size * sizeof(int)) ? MPI_SIMILAR : MPI_IDENT;
}

CALL(Group_size, (MPI_Group group, int *size), *size = group_of(group)->size)
CALL(Group_rank, (MPI_Group group, int *rank), *rank = rank_in(group_of(group), world_rank))
CALL(Group_incl, (MPI_Group group, int n, const int ranks[], MPI_Group *to), add_group(listed(NO_RANKS, group, n, ranks), to))
CALL(Group_excl, (MPI_Group group, int n, const int ranks[], MPI_Group *to), add_group(sifted(NO_RANKS, group_of(group), listed(NO_RANKS, group, n, ranks), false), to))
CALL(Group_range_incl, (MPI_Group group, int n, int ranges[][3], MPI_Group *to), add_group(in_ranges(NO_RANKS, group, n, ranges), to))
CALL(Group_range_excl, (MPI_Group group, int n, int ranges[][3], MPI_Group *to), add_group(sifted(NO_RANKS, group_of(group), in_ranges(NO_RANKS, group, n, ranges), false), to))
CALL(Group_union, (MPI_Group a, MPI_Group b, MPI_Group *to), struct group both = *group_of(a); add_group(sifted(&both, group_of(b), group_of(a), false), to))
CALL(Group_intersection, (MPI_Group a, MPI_Group b, MPI_Group *to), add_group(sifted(NO_RANKS, group_of(a), group_of(b), true), to))
CALL(Group_difference, (MPI_Group a, MPI_Group b, MPI_Group *to), add_group(sifted(NO_RANKS, group_of(a), group_of(b), false), to))
CALL(Group_compare, (MPI_Group a, MPI_Group b, int *result), *result = compare_groups(group_of(a), group_of(b)))
CALL(Group_translate_ranks, (MPI_Group a, int n, const int ranks[], MPI_Group b, int translated[]),
	const struct group *from = group_of(a);
	EACH(n) translated[i] = ranks[i] == MPI_PROC_NULL ? MPI_PROC_NULL : rank_in(group_of(b), from->members[check_rank(from->size, ranks[i])]))
CALL(Group_free, (MPI_Group *group),
	if (*group != MPI_GROUP_EMPTY) free(REMOVE(GROUP, *group));
	*group = MPI_GROUP_NULL)
