/* Communicators. */
#include "library.h"
#include <stdio.h>

enum { WORLD_CONTEXT, SELF_CONTEXT, END_OF_CONTEXTS = 1 << 29 };

static struct communicator world, self;

void make_first_communicators(void) {
	world = (struct communicator){{world_size}, world_rank, {WORLD_CONTEXT}, .users = 1, .name = "MPI_COMM_WORLD", .handler = MPI_ERRORS_ARE_FATAL};
	self = (struct communicator){{1, {world_rank}}, 0, {SELF_CONTEXT}, .users = 1, .name = "MPI_COMM_SELF", .handler = MPI_ERRORS_ARE_FATAL};
	EACH(world_size) world.group.members[i] = i;
}

struct communicator *communicator(MPI_Comm comm) {
	if (world.users == 0) stop("the program used a communicator before MPI_Init");
	return comm == MPI_COMM_WORLD ? &world : comm == MPI_COMM_SELF ? &self : FIND(COMMUNICATOR, comm);
}

void release_communicator(struct communicator *c) {
	if (--c->users == 0) free(c);
}

/* None is used twice, so a message that nobody received cannot turn up in a later communicator. */
static int new_context(void) {
	static int last = SELF_CONTEXT;
	if (++last == END_OF_CONTEXTS) stop("the program has made %d communicators, which is the most that it may", last);
	return last;
}

/* Makes a communicator whose contexts are not yet known. */
static struct communicator *derive(MPI_Comm from, const struct group *g, MPI_Comm *to) {
	struct communicator *c = allocate(sizeof *c);
	c->group = *g, c->rank = rank_in(g, world_rank), c->users = 1, c->handler = communicator(from)->handler;
	ADD(to, COMMUNICATOR, c);
	return c;
}

int MPI_Comm_split(MPI_Comm comm, int colour, int key, MPI_Comm *to) {
	const struct group *old = &communicator(comm)->group;
	struct wish { int colour, key, context; } ours = {colour, key, new_context()}, wishes[MAX_RANKS];
	MPI_Allgather(&ours, sizeof ours, MPI_BYTE, wishes, sizeof ours, MPI_BYTE, comm);
	if (colour == MPI_UNDEFINED) return *to = MPI_COMM_NULL, MPI_SUCCESS;
	struct group g = {0};
	int contexts[MAX_RANKS];
	for (int old_rank = 0; old_rank < old->size; old_rank++) {
		const struct wish *w = &wishes[old_rank];
		if (w->colour != colour) continue;
		int rank = 0;
		EACH(old->size) rank += wishes[i].colour == colour && (wishes[i].key < w->key || (wishes[i].key == w->key && i < old_rank));
		g.members[rank] = old->members[old_rank], contexts[rank] = w->context, g.size++;
	}
	memcpy(derive(comm, &g, to)->contexts, contexts, g.size * sizeof(int));
	return MPI_SUCCESS;
}

/* Only the group's own ranks call this, so it cannot count as a collective call of the old communicator. */
int MPI_Comm_create_group(MPI_Comm comm, MPI_Group group, int tag, MPI_Comm *to) {
	const struct group *g = group_of(group);
	if (rank_in(g, world_rank) == MPI_UNDEFINED) return *to = MPI_COMM_NULL, MPI_SUCCESS;
	struct request *r = begin_request(communicator(comm));
	struct communicator *c = derive(comm, g, to);
	int context = new_context();
	EACH(g->size) {
		int old_rank = rank_in(&r->comm->group, g->members[i]);
		add_send(r, (struct data){&context, 1, MPI_INT}, old_rank, GROUP_LABEL, false);
		add_receive(r, (struct data){&c->contexts[i], 1, MPI_INT}, old_rank, GROUP_LABEL);
	}
	wait_and_free(r, MPI_STATUS_IGNORE);
	return MPI_SUCCESS;
}

int MPI_Comm_idup(MPI_Comm comm, MPI_Comm *to, MPI_Request *request) {
	struct communicator *c = derive(comm, &communicator(comm)->group, to);
	c->grid = communicator(comm)->grid, c->contexts[c->rank] = new_context();
	MPI_Iallgather(MPI_IN_PLACE, 0, MPI_INT, c->contexts, 1, MPI_INT, comm, request);
	copy_attributes(comm, *to);
	return MPI_SUCCESS;
}

/* All ranks are on one machine, as they are in the run that a job is compared with. */
CALL(Comm_split_type, (MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm *to),
	if (type != MPI_COMM_TYPE_SHARED && type != MPI_UNDEFINED && world_size > 1) lacks("MPI_Comm_split_type for a part of a machine");
	MPI_Comm_split(comm, type == MPI_UNDEFINED ? type : 0, key, to))
CALL(Comm_create, (MPI_Comm comm, MPI_Group group, MPI_Comm *to), MPI_Barrier(comm), MPI_Comm_create_group(comm, group, 0, to))
CALL(Comm_dup, (MPI_Comm comm, MPI_Comm *to), MPI_Request request; MPI_Comm_idup(comm, to, &request), MPI_Wait(&request, MPI_STATUS_IGNORE))
CALL(Comm_dup_with_info, (MPI_Comm comm, MPI_Info hints, MPI_Comm *to), MPI_Comm_dup(comm, to))
CALL(Comm_free, (MPI_Comm *comm), delete_attributes(*comm); release_communicator(REMOVE(COMMUNICATOR, *comm)); *comm = MPI_COMM_NULL)
CALL(Comm_group, (MPI_Comm comm, MPI_Group *group), add_group(&communicator(comm)->group, group))
CALL(Comm_rank, (MPI_Comm comm, int *rank), *rank = communicator(comm)->rank)
CALL(Comm_size, (MPI_Comm comm, int *size), *size = communicator(comm)->group.size)
CALL(Comm_test_inter, (MPI_Comm comm, int *is), *is = false)
CALL(Comm_get_parent, (MPI_Comm *parent), *parent = MPI_COMM_NULL)
CALL(Comm_compare, (MPI_Comm a, MPI_Comm b, int *result),
	*result = compare_groups(&communicator(a)->group, &communicator(b)->group);
	if (*result == MPI_IDENT && a != b) *result = MPI_CONGRUENT)
CALL(Comm_set_name, (MPI_Comm comm, const char *name), snprintf(communicator(comm)->name, MPI_MAX_OBJECT_NAME, "%s", name))
CALL(Comm_get_name, (MPI_Comm comm, char *name, int *length), put_text(name, length, communicator(comm)->name))
CALL(Comm_set_errhandler, (MPI_Comm comm, MPI_Errhandler handler), communicator(comm)->handler = handler)
CALL(Comm_get_errhandler, (MPI_Comm comm, MPI_Errhandler *handler), *handler = communicator(comm)->handler)
CALL(Errhandler_set, (MPI_Comm comm, MPI_Errhandler handler), MPI_Comm_set_errhandler(comm, handler))
CALL(Comm_set_info, (MPI_Comm comm, MPI_Info hints), )
CALL(Comm_get_info, (MPI_Comm comm, MPI_Info *hints), MPI_Info_create(hints))
