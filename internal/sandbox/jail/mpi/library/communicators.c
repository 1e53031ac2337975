/* Communicators, within one group and between two. */
#include "library.h"
#include <stdio.h>

enum { WORLD_CONTEXT, SELF_CONTEXT, END_OF_CONTEXTS = 1 << 29 };

static struct communicator world, self;

void make_first_communicators(void) {
	world = (struct communicator){{world_size}, world_rank, .users = 1, .name = "MPI_COMM_WORLD", .handler = MPI_ERRORS_ARE_FATAL};
	self = (struct communicator){{1, {world_rank}}, 0, .users = 1, .name = "MPI_COMM_SELF", .handler = MPI_ERRORS_ARE_FATAL};
	EACH(world_size) world.group.members[i] = i, world.contexts[i] = WORLD_CONTEXT;
	world.reach = world.group, self.reach = self.group, self.contexts[world_rank] = SELF_CONTEXT;
}

struct communicator *communicator(MPI_Comm comm) {
	if (world.users == 0) stop("the program used a communicator before MPI_Init");
	return comm == MPI_COMM_WORLD ? &world : comm == MPI_COMM_SELF ? &self : FIND(COMMUNICATOR, comm);
}

struct communicator *intracommunicator(MPI_Comm comm, const char *call) {
	if (remote_size(communicator(comm))) stop("the program gave an intercommunicator to %s", call);
	return communicator(comm);
}

static struct communicator *intercommunicator(MPI_Comm comm, const char *call) {
	if (!remote_size(communicator(comm))) stop("the program gave %s a communicator that is no intercommunicator", call);
	return communicator(comm);
}

int check_peer(const struct communicator *c, int rank) { return check_rank(peer_count(c), rank); }

/* It is empty for an intracommunicator. */
static struct group remote_group(const struct communicator *c) {
	struct group remote = c->reach;
	remote.size = remote_size(c);
	return remote;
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

static struct group joined(struct group first, struct group second) {
	EACH(second.size) {
		if (rank_in(&first, second.members[i]) != MPI_UNDEFINED) stop("the two groups of an intercommunicator both have rank %d of the world", second.members[i]);
		first.members[first.size++] = second.members[i];
	}
	return first;
}

static const struct group no_ranks;

/* Makes a communicator, of whose contexts only our own is known yet. */
static struct communicator *derive(MPI_Comm from, struct group local, struct group remote, int context, MPI_Comm *to) {
	struct communicator *c = allocate(sizeof *c);
	c->group = local, c->rank = rank_in(&local, world_rank), c->reach = joined(remote, local), c->contexts[world_rank] = context;
	c->users = 1, c->handler = communicator(from)->handler;
	ADD(to, COMMUNICATOR, c);
	return c;
}

/* What a rank wants of a new communicator. Tables of these are by the rank in the world. */
struct wish { int colour, key, context; };

static void share_wishes(MPI_Comm comm, int colour, int key, struct wish wishes[]) {
	wishes[world_rank] = (struct wish){colour, key, new_context()};
	wait_and_free(share_rows(comm, wishes, sizeof *wishes), MPI_STATUS_IGNORE);
}

static void grant_wishes(MPI_Comm from, struct group local, struct group remote, const struct wish wishes[], MPI_Comm *to) {
	struct communicator *c = derive(from, local, remote, 0, to);
	EACH(c->reach.size) c->contexts[c->reach.members[i]] = wishes[c->reach.members[i]].context;
}

/* Returns those that have our colour, in the order of their keys. */
static struct group like_us(struct group old, const struct wish wishes[]) {
	struct group g = {0};
	EACH(old.size) {
		const struct wish *w = &wishes[old.members[i]];
		if (w->colour != wishes[world_rank].colour) continue;
		int rank = g.size++;
		for (; rank > 0 && wishes[g.members[rank - 1]].key > w->key; rank--) g.members[rank] = g.members[rank - 1];
		g.members[rank] = old.members[i];
	}
	return g;
}

int MPI_Comm_split(MPI_Comm comm, int colour, int key, MPI_Comm *to) {
	const struct communicator *old = communicator(comm);
	struct wish wishes[MAX_RANKS];
	share_wishes(comm, colour, key, wishes);
	struct group remote = like_us(remote_group(old), wishes);
	if (colour == MPI_UNDEFINED || (remote_size(old) && !remote.size)) *to = MPI_COMM_NULL;
	else grant_wishes(comm, like_us(old->group, wishes), remote, wishes, to);
	return MPI_SUCCESS;
}

/* Only the group's own ranks call this, so it cannot count as a collective call of the old communicator. */
int MPI_Comm_create_group(MPI_Comm comm, MPI_Group group, int tag, MPI_Comm *to) {
	const struct group *g = group_of(group);
	if (rank_in(g, world_rank) == MPI_UNDEFINED) return *to = MPI_COMM_NULL, MPI_SUCCESS;
	struct request *r = begin_request(intracommunicator(comm, __func__));
	int context = new_context();
	struct communicator *c = derive(comm, *g, no_ranks, context, to);
	EACH(g->size) {
		int old_rank = check_peer(r->comm, rank_in(&r->comm->group, g->members[i]));
		add_send(r, (struct data){&context, 1, MPI_INT}, old_rank, GROUP_LABEL, false);
		add_receive(r, (struct data){&c->contexts[g->members[i]], 1, MPI_INT}, old_rank, GROUP_LABEL);
	}
	wait_and_free(r, MPI_STATUS_IGNORE);
	return MPI_SUCCESS;
}

/* Within one group, the ranks may give several groups that have no rank in common. */
int MPI_Comm_create(MPI_Comm comm, MPI_Group group, MPI_Comm *to) {
	const struct group *g = group_of(group);
	int rank = rank_in(g, world_rank);
	return MPI_Comm_split(comm, rank == MPI_UNDEFINED ? rank : remote_size(communicator(comm)) ? 0 : g->members[0], rank, to);
}

int MPI_Comm_idup(MPI_Comm comm, MPI_Comm *to, MPI_Request *request) {
	const struct communicator *old = communicator(comm);
	struct communicator *c = derive(comm, old->group, remote_group(old), new_context(), to);
	c->grid = old->grid;
	hand_over(share_rows(comm, c->contexts, sizeof *c->contexts), request);
	copy_attributes(comm, *to);
	return MPI_SUCCESS;
}

/* The leaders tell each other of their groups, and each then tells its own. */
int MPI_Intercomm_create(MPI_Comm comm, int leader, MPI_Comm bridge, int remote_leader, int tag, MPI_Comm *to) {
	const struct communicator *local = intracommunicator(comm, __func__);
	struct { struct group group; struct wish wishes[MAX_RANKS]; } ours = {local->group}, theirs;
	share_wishes(comm, 0, 0, ours.wishes);
	if (local->rank == check_peer(local, leader)) {
		struct request *r = begin_request(communicator(bridge));
		add_send(r, (struct data){&ours, sizeof ours, MPI_BYTE}, check_peer(r->comm, remote_leader), GROUP_LABEL | (tag & INT32_MAX), false);
		add_receive(r, (struct data){&theirs, sizeof theirs, MPI_BYTE}, remote_leader, GROUP_LABEL | (tag & INT32_MAX));
		wait_and_free(r, MPI_STATUS_IGNORE);
	}
	MPI_Bcast(&theirs, sizeof theirs, MPI_BYTE, leader, comm);
	EACH(theirs.group.size) ours.wishes[theirs.group.members[i]] = theirs.wishes[theirs.group.members[i]];
	grant_wishes(comm, ours.group, theirs.group, ours.wishes, to);
	return MPI_SUCCESS;
}

/* If both groups ask for the same place, the real libraries put that one first whose first rank comes earlier in the world. */
int MPI_Intercomm_merge(MPI_Comm comm, int is_high, MPI_Comm *to) {
	struct group local = intercommunicator(comm, __func__)->group, remote = remote_group(communicator(comm));
	struct wish wishes[MAX_RANKS];
	share_wishes(comm, 0, (is_high ? MAX_RANKS : 0) + local.members[0], wishes);
	bool comes_first = wishes[local.members[0]].key < wishes[remote.members[0]].key;
	grant_wishes(comm, comes_first ? joined(local, remote) : joined(remote, local), no_ranks, wishes, to);
	return MPI_SUCCESS;
}

/* The results are numbered from MPI_IDENT up to MPI_UNEQUAL. */
int MPI_Comm_compare(MPI_Comm a, MPI_Comm b, int *result) {
	struct group remote_a = remote_group(communicator(a)), remote_b = remote_group(communicator(b));
	int local = compare_groups(&communicator(a)->group, &communicator(b)->group), remote = compare_groups(&remote_a, &remote_b);
	*result = local > remote ? local : remote;
	if (*result == MPI_IDENT && a != b) *result = MPI_CONGRUENT;
	return MPI_SUCCESS;
}

/* All ranks are on one machine, as they are in the run that a job is compared with. */
CALL(Comm_split_type, (MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm *to),
	if (type != MPI_COMM_TYPE_SHARED && type != MPI_UNDEFINED && world_size > 1) lacks("MPI_Comm_split_type for a part of a machine");
	MPI_Comm_split(comm, type == MPI_UNDEFINED ? type : 0, key, to))
CALL(Comm_dup, (MPI_Comm comm, MPI_Comm *to), MPI_Request request; MPI_Comm_idup(comm, to, &request), MPI_Wait(&request, MPI_STATUS_IGNORE))
CALL(Comm_dup_with_info, (MPI_Comm comm, MPI_Info hints, MPI_Comm *to), MPI_Comm_dup(comm, to))
CALL(Comm_free, (MPI_Comm *comm), delete_attributes(*comm); release_communicator(REMOVE(COMMUNICATOR, *comm)); *comm = MPI_COMM_NULL)
CALL(Comm_group, (MPI_Comm comm, MPI_Group *group), add_group(&communicator(comm)->group, group))
CALL(Comm_rank, (MPI_Comm comm, int *rank), *rank = communicator(comm)->rank)
CALL(Comm_size, (MPI_Comm comm, int *size), *size = communicator(comm)->group.size)
CALL(Comm_test_inter, (MPI_Comm comm, int *is), *is = remote_size(communicator(comm)) > 0)
CALL(Comm_remote_size, (MPI_Comm comm, int *size), *size = remote_size(intercommunicator(comm, __func__)))
CALL(Comm_remote_group, (MPI_Comm comm, MPI_Group *group), struct group remote = remote_group(intercommunicator(comm, __func__)); add_group(&remote, group))
CALL(Comm_get_parent, (MPI_Comm *parent), *parent = MPI_COMM_NULL)
CALL(Comm_set_name, (MPI_Comm comm, const char *name), snprintf(communicator(comm)->name, MPI_MAX_OBJECT_NAME, "%s", name))
CALL(Comm_get_name, (MPI_Comm comm, char *name, int *length), put_text(name, length, communicator(comm)->name))
CALL(Comm_set_errhandler, (MPI_Comm comm, MPI_Errhandler handler), communicator(comm)->handler = handler)
CALL(Comm_get_errhandler, (MPI_Comm comm, MPI_Errhandler *handler), *handler = communicator(comm)->handler)
CALL(Errhandler_set, (MPI_Comm comm, MPI_Errhandler handler), MPI_Comm_set_errhandler(comm, handler))
CALL(Comm_set_info, (MPI_Comm comm, MPI_Info hints), )
CALL(Comm_get_info, (MPI_Comm comm, MPI_Info *hints), MPI_Info_create(hints))
