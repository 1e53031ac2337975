/* Communicators, groups, attributes, Cartesian topologies and windows. */
#include "onerank.h"
#include <limits.h>
#include <stdio.h>

enum { MAX_DIMENSIONS = 32 };

struct attribute { struct attribute *next; int key; void *value; };
struct key { MPI_Comm_copy_attr_function *copy; MPI_Comm_delete_attr_function *delete; void *extra; };
struct grid { bool exists; int dimensions, periodic[MAX_DIMENSIONS]; };
struct communicator {
	char name[MPI_MAX_OBJECT_NAME];
	MPI_Errhandler handler;
	struct attribute *attributes; /* the newest first, which is the order for deleting them */
	struct grid grid;
};

static struct communicator *communicator(MPI_Comm comm) {
	static struct communicator world = {"MPI_COMM_WORLD", MPI_ERRORS_ARE_FATAL}, self = {"MPI_COMM_SELF", MPI_ERRORS_ARE_FATAL};
	return comm == MPI_COMM_WORLD ? &world : comm == MPI_COMM_SELF ? &self : FIND(COMMUNICATOR, comm);
}

#define ONE_RANK "but a job has one rank, since twinstep fills the cores with many jobs: set the model up for one process"

void check_rank(int rank) {
	if (rank != 0) stop("the program addressed rank %d, " ONE_RANK, rank);
}

/* Makes a communicator, or gives the null one if our rank is no member of it. */
static struct communicator *derive(MPI_Comm from, bool is_member, MPI_Comm *to) {
	*to = MPI_COMM_NULL;
	if (!is_member) return NULL;
	struct communicator *c = allocate(sizeof *c);
	c->handler = communicator(from)->handler;
	ADD(to, COMMUNICATOR, c);
	return c;
}

/* A group is empty or holds our rank. All those that hold it share one handle, which is never freed. */
static MPI_Group group_with(bool our_rank) {
	static MPI_Group whole;
	if (!whole) ADD(&whole, GROUP, NULL);
	return our_rank ? whole : MPI_GROUP_EMPTY;
}

static bool has_us(MPI_Group group) {
	if (group != MPI_GROUP_EMPTY) FIND(GROUP, group);
	return group != MPI_GROUP_EMPTY;
}

static bool lists_us(int count, const int ranks[]) {
	for (int i = 0; i < count; i++) check_rank(ranks[i]);
	return count > 0;
}

static bool ranges_list_us(int count, int ranges[][3]) {
	for (int i = 0; i < count; i++) check_rank(ranges[i][0]), check_rank(ranges[i][1] / ranges[i][2]);
	return count > 0;
}

CALL(Comm_group, (MPI_Comm comm, MPI_Group *group), *group = group_with(true))
CALL(Group_size, (MPI_Group group, int *size), *size = has_us(group))
CALL(Group_rank, (MPI_Group group, int *rank), *rank = has_us(group) ? 0 : MPI_UNDEFINED)
CALL(Group_incl, (MPI_Group group, int n, const int ranks[], MPI_Group *to), *to = group_with(lists_us(n, ranks)))
CALL(Group_excl, (MPI_Group group, int n, const int ranks[], MPI_Group *to), *to = group_with(!lists_us(n, ranks) && has_us(group)))
CALL(Group_range_incl, (MPI_Group group, int n, int ranges[][3], MPI_Group *to), *to = group_with(ranges_list_us(n, ranges)))
CALL(Group_range_excl, (MPI_Group group, int n, int ranges[][3], MPI_Group *to), *to = group_with(!ranges_list_us(n, ranges) && has_us(group)))
CALL(Group_union, (MPI_Group a, MPI_Group b, MPI_Group *to), *to = group_with(has_us(a) || has_us(b)))
CALL(Group_intersection, (MPI_Group a, MPI_Group b, MPI_Group *to), *to = group_with(has_us(a) && has_us(b)))
CALL(Group_difference, (MPI_Group a, MPI_Group b, MPI_Group *to), *to = group_with(has_us(a) && !has_us(b)))
CALL(Group_compare, (MPI_Group a, MPI_Group b, int *result), *result = has_us(a) == has_us(b) ? MPI_IDENT : MPI_UNEQUAL)
CALL(Group_translate_ranks, (MPI_Group a, int n, const int ranks[], MPI_Group b, int translated[]),
	for (int i = 0; i < n; i++) translated[i] = ranks[i] == MPI_PROC_NULL ? MPI_PROC_NULL : lists_us(1, ranks + i) && has_us(b) ? 0 : MPI_UNDEFINED)
CALL(Group_free, (MPI_Group *group), *group = MPI_GROUP_NULL)

CALL(Comm_rank, (MPI_Comm comm, int *rank), communicator(comm); *rank = 0)
CALL(Comm_size, (MPI_Comm comm, int *size), communicator(comm); *size = 1)
CALL(Comm_test_inter, (MPI_Comm comm, int *is), *is = false)
CALL(Comm_get_parent, (MPI_Comm *parent), *parent = MPI_COMM_NULL)
CALL(Comm_compare, (MPI_Comm a, MPI_Comm b, int *result), *result = a == b ? MPI_IDENT : MPI_CONGRUENT)
CALL(Comm_create, (MPI_Comm comm, MPI_Group group, MPI_Comm *to), derive(comm, has_us(group), to))
CALL(Comm_create_group, (MPI_Comm comm, MPI_Group group, int tag, MPI_Comm *to), derive(comm, has_us(group), to))
CALL(Comm_split, (MPI_Comm comm, int colour, int key, MPI_Comm *to), derive(comm, colour != MPI_UNDEFINED, to))
CALL(Comm_split_type, (MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm *to), derive(comm, type != MPI_UNDEFINED, to))
CALL(Comm_free, (MPI_Comm *comm), delete_attributes(*comm); free(REMOVE(COMMUNICATOR, *comm)); *comm = MPI_COMM_NULL)
CALL(Comm_set_name, (MPI_Comm comm, const char *name), snprintf(communicator(comm)->name, MPI_MAX_OBJECT_NAME, "%s", name))
CALL(Comm_get_name, (MPI_Comm comm, char *name, int *length), put_text(name, length, communicator(comm)->name))
CALL(Comm_set_errhandler, (MPI_Comm comm, MPI_Errhandler handler), communicator(comm)->handler = handler)
CALL(Comm_get_errhandler, (MPI_Comm comm, MPI_Errhandler *handler), *handler = communicator(comm)->handler)
CALL(Errhandler_set, (MPI_Comm comm, MPI_Errhandler handler), MPI_Comm_set_errhandler(comm, handler))
CALL(Comm_set_info, (MPI_Comm comm, MPI_Info hints), )
CALL(Comm_get_info, (MPI_Comm comm, MPI_Info *hints), MPI_Info_create(hints))

int MPI_Comm_dup(MPI_Comm comm, MPI_Comm *to) {
	derive(comm, true, to)->grid = communicator(comm)->grid;
	for (struct attribute *a = communicator(comm)->attributes; a; a = a->next) {
		struct key *key = FIND(KEY, a->key);
		void *value;
		int wanted = false;
		if (key->copy) key->copy(comm, a->key, key->extra, a->value, &value, &wanted);
		if (wanted) MPI_Comm_set_attr(*to, a->key, value);
	}
	return MPI_SUCCESS;
}
CALL(Comm_dup_with_info, (MPI_Comm comm, MPI_Info hints, MPI_Comm *to), MPI_Comm_dup(comm, to))
CALL(Comm_idup, (MPI_Comm comm, MPI_Comm *to, MPI_Request *request), MPI_Comm_dup(comm, to); finished_request(request, NULL))

/* The predefined callbacks of attributes, under the names that each mpi.h gives them. */
#ifdef OPEN_MPI
int MPI_COMM_NULL_COPY_FN(MPI_Comm comm, int key, void *extra, void *value, void *copy, int *wanted) { *wanted = false; return MPI_SUCCESS; }
int MPI_COMM_NULL_DELETE_FN(MPI_Comm comm, int key, void *value, void *extra) { return MPI_SUCCESS; }
int MPI_COMM_DUP_FN
#else
int MPIR_Dup_fn
#endif
(MPI_Comm comm, int key, void *extra, void *value, void *copy, int *wanted) {
	*(void **)copy = value, *wanted = true;
	return MPI_SUCCESS;
}

static struct attribute **link_to(MPI_Comm comm, int key) {
	struct attribute **link = &communicator(comm)->attributes;
	while (*link && (*link)->key != key) link = &(*link)->next;
	return link;
}

static int *predefined_attribute(int key) {
	static int largest_tag = INT_MAX, no_host = MPI_PROC_NULL, every_rank = MPI_ANY_SOURCE, no = false, last_code = MPI_ERR_LASTCODE;
	static int first_command = 0;
#ifdef OPEN_MPI
	if (key == MPI_APPNUM) return &first_command;
#else
	if (key == MPI_APPNUM && getenv("TWINSTEP_MPI_LAUNCHER")) return &first_command;
#endif
	return key == MPI_TAG_UB ? &largest_tag : key == MPI_HOST ? &no_host : key == MPI_IO ? &every_rank :
		key == MPI_WTIME_IS_GLOBAL ? &no : key == MPI_LASTUSEDCODE ? &last_code : NULL;
}

void delete_attributes(MPI_Comm comm) {
	while (communicator(comm)->attributes) MPI_Comm_delete_attr(comm, communicator(comm)->attributes->key);
}

CALL(Comm_create_keyval, (MPI_Comm_copy_attr_function *copy, MPI_Comm_delete_attr_function *delete, int *key, void *extra),
	ADD(key, KEY, duplicate(&(struct key){copy, delete, extra}, sizeof(struct key))))
CALL(Comm_free_keyval, (int *key), *key = MPI_KEYVAL_INVALID) /* its attributes may still need it */
CALL(Comm_get_attr, (MPI_Comm comm, int key, void *value, int *found),
	struct attribute *a = *link_to(comm, key);
	if ((*found = a || predefined_attribute(key))) *(void **)value = a ? a->value : predefined_attribute(key))
CALL(Attr_get, (MPI_Comm comm, int key, void *value, int *found), MPI_Comm_get_attr(comm, key, value, found))
CALL(Comm_set_attr, (MPI_Comm comm, int key, void *value),
	MPI_Comm_delete_attr(comm, key);
	struct attribute **list = &communicator(comm)->attributes;
	*list = duplicate(&(struct attribute){*list, key, value}, sizeof **list))
CALL(Comm_delete_attr, (MPI_Comm comm, int key),
	struct key *callbacks = FIND(KEY, key);
	struct attribute **link = link_to(comm, key), *a = *link;
	if (!a) return MPI_SUCCESS;
	*link = a->next;
	if (callbacks->delete) callbacks->delete(comm, key, a->value, callbacks->extra);
	free(a))

#ifndef OPEN_MPI
/* MPICH's Fortran binding calls this. Its predefined keys are one more than C's, and give the value itself. */
int MPII_Comm_get_attr(MPI_Comm comm, int key, void *value, int *found, int value_type) {
	if ((*found = predefined_attribute(key - 1) != NULL)) *(MPI_Aint *)value = *predefined_attribute(key - 1);
	return MPI_SUCCESS;
}
#endif

static struct grid *grid_of(MPI_Comm comm) {
	if (!communicator(comm)->grid.exists) stop("the program gave a communicator with no Cartesian topology");
	return &communicator(comm)->grid;
}

CALL(Dims_create, (int ranks, int dimensions, int sizes[]),
	if (ranks != 1) stop("the program asked for a grid of %d ranks, " ONE_RANK, ranks);
	for (int i = 0; i < dimensions; i++) {
		if (sizes[i] > 1) stop("the program asked for a grid that is %d ranks wide, " ONE_RANK, sizes[i]);
		sizes[i] = 1;
	})
CALL(Cart_create, (MPI_Comm comm, int dimensions, const int sizes[], const int periodic[], int reorder, MPI_Comm *to),
	if (dimensions > MAX_DIMENSIONS) lacks("MPI_Cart_create with so many dimensions");
	struct grid *grid = &derive(comm, true, to)->grid;
	grid->exists = true, grid->dimensions = dimensions;
	for (int i = 0; i < dimensions; i++) MPI_Dims_create(sizes[i], 0, NULL), grid->periodic[i] = periodic[i] != 0)
CALL(Cart_sub, (MPI_Comm comm, const int kept[], MPI_Comm *to),
	struct grid *whole = grid_of(comm), *part = &derive(comm, true, to)->grid;
	part->exists = true;
	for (int i = 0; i < whole->dimensions; i++) if (kept[i]) part->periodic[part->dimensions++] = whole->periodic[i])
CALL(Topo_test, (MPI_Comm comm, int *kind), *kind = communicator(comm)->grid.exists ? MPI_CART : MPI_UNDEFINED)
CALL(Cartdim_get, (MPI_Comm comm, int *dimensions), *dimensions = grid_of(comm)->dimensions)
CALL(Cart_coords, (MPI_Comm comm, int rank, int room, int coordinates[]),
	check_rank(rank);
	for (int i = 0; i < room && i < grid_of(comm)->dimensions; i++) coordinates[i] = 0)
CALL(Cart_get, (MPI_Comm comm, int room, int sizes[], int periodic[], int coordinates[]),
	for (int i = 0; i < room && i < grid_of(comm)->dimensions; i++) sizes[i] = 1, periodic[i] = grid_of(comm)->periodic[i], coordinates[i] = 0)
CALL(Cart_rank, (MPI_Comm comm, const int coordinates[], int *rank),
	for (int i = 0; i < grid_of(comm)->dimensions; i++) if (!grid_of(comm)->periodic[i]) check_rank(coordinates[i]);
	*rank = 0)
CALL(Cart_shift, (MPI_Comm comm, int direction, int distance, int *source, int *destination),
	*source = *destination = grid_of(comm)->periodic[direction] || distance == 0 ? 0 : MPI_PROC_NULL)

/* Models use windows mostly to share one copy of an array among the ranks of a node. */
struct window { char *base; MPI_Aint bytes; int unit; bool is_ours; };

static char *in_window(MPI_Win win, int rank, MPI_Aint displacement) {
	struct window *w = FIND(WINDOW, win);
	check_rank(rank);
	return w->base + displacement * w->unit;
}

CALL(Win_create, (void *base, MPI_Aint bytes, int unit, MPI_Info hints, MPI_Comm comm, MPI_Win *win),
	ADD(win, WINDOW, duplicate(&(struct window){base, bytes, unit}, sizeof(struct window))))
CALL(Win_allocate, (MPI_Aint bytes, int unit, MPI_Info hints, MPI_Comm comm, void *base, MPI_Win *win),
	ADD(win, WINDOW, duplicate(&(struct window){*(void **)base = allocate(bytes), bytes, unit, true}, sizeof(struct window))))
CALL(Win_allocate_shared, (MPI_Aint bytes, int unit, MPI_Info hints, MPI_Comm comm, void *base, MPI_Win *win), MPI_Win_allocate(bytes, unit, hints, comm, base, win))
CALL(Win_shared_query, (MPI_Win win, int rank, MPI_Aint *bytes, int *unit, void *base),
	struct window *w = FIND(WINDOW, win);
	*bytes = w->bytes, *unit = w->unit, *(void **)base = in_window(win, rank == MPI_PROC_NULL ? 0 : rank, 0))
CALL(Win_free, (MPI_Win *win),
	struct window *w = REMOVE(WINDOW, *win);
	if (w->is_ours) free(w->base);
	free(w), *win = MPI_WIN_NULL)
CALL(Put, (const void *from, int n, MPI_Datatype type, int rank, MPI_Aint at, int room, MPI_Datatype to_type, MPI_Win win),
	if (rank != MPI_PROC_NULL) transfer(from, n, type, in_window(win, rank, at), room, to_type))
CALL(Get, (void *to, int room, MPI_Datatype to_type, int rank, MPI_Aint at, int n, MPI_Datatype type, MPI_Win win),
	if (rank != MPI_PROC_NULL) transfer(in_window(win, rank, at), n, type, to, room, to_type))
CALL(Win_fence, (int assertions, MPI_Win win), )
CALL(Win_lock, (int type, int rank, int assertions, MPI_Win win), )
CALL(Win_unlock, (int rank, MPI_Win win), )
CALL(Win_lock_all, (int assertions, MPI_Win win), )
CALL(Win_unlock_all, (MPI_Win win), )
CALL(Win_flush, (int rank, MPI_Win win), )
CALL(Win_flush_all, (MPI_Win win), )
CALL(Win_sync, (MPI_Win win), )
CALL(Win_set_errhandler, (MPI_Win win, MPI_Errhandler handler), )
