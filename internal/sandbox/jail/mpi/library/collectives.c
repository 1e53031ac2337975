/* Collective calls that only move data. Each rank sends straight to every rank that needs its data. That is one
 * system call where a tree would take several, and a call that does not block needs no help to go on. */
#include "library.h"

/* A side is what our rank sends, or what it receives: a block for its peer, which may be EVERYBODY or NOBODY. */
struct side {
	int peer;
	struct data data;
	bool is_row;            /* the peers' blocks follow each other, where otherwise they are the same block */
	const int *counts, *at; /* or they are at these multiples of the extent */
	const MPI_Datatype *types; /* or at these bytes, each with its own datatype */
};

static bool has_block(const struct side *s, int rank) { return s->data.buffer != MPI_IN_PLACE && (s->peer == rank || s->peer == EVERYBODY); }

static struct data block_of(const struct side *s, int rank) {
	struct data block = {s->data.buffer, s->counts ? s->counts[rank] : s->data.count, s->types ? s->types[rank] : s->data.type};
	if (block.count == 0) return (struct data){.type = MPI_BYTE};
	MPI_Aint at = s->at ? s->at[rank] : s->is_row ? rank * block.count : 0;
	block.buffer = (char *)block.buffer + (s->types ? at : at * EXTENT(block.type));
	return block;
}

/* The label counts the calls, so that no message of one can be taken for that of another. */
struct request *begin_collective(MPI_Comm comm, uint64_t *label) {
	struct communicator *c = communicator(comm);
	*label = COLLECTIVE_LABEL | (c->collectives++ & INT32_MAX);
	return begin_request(c);
}

struct request *share_rows(MPI_Comm comm, void *table, int row_bytes) {
	uint64_t label;
	struct request *r = begin_collective(comm, &label);
	const struct group *all = &r->comm->reach;
#define ROW_OF(member) (struct data){(char *)table + member * row_bytes, row_bytes, MPI_BYTE}
	EACH(all->size) if (i != own_place(r->comm)) add_send(r, ROW_OF(world_rank), i, label, false);
	EACH(all->size) if (i != own_place(r->comm)) add_receive(r, ROW_OF(all->members[i]), i, label);
	return r;
}

static struct request *move_blocks(MPI_Comm comm, struct side from, struct side to, bool copies_now) {
	uint64_t label;
	struct request *r = begin_collective(comm, &label);
	int ours = own_place(r->comm), peers = peer_count(r->comm);
	if (remote_size(r->comm) && ((from.peer != NOBODY && from.data.buffer == MPI_IN_PLACE) || (to.peer != NOBODY && to.data.buffer == MPI_IN_PLACE) || copies_now))
		stop("the program gave MPI_IN_PLACE with an intercommunicator");
	if (ours < peers && has_block(&from, ours) && has_block(&to, ours)) {
		struct data own = block_of(&from, ours), place = block_of(&to, ours);
		copy_data(own.buffer, own.count, own.type, place.buffer, place.count, place.type);
	}
	EACH(peers) if (i != ours && has_block(&from, i)) add_send(r, block_of(&from, i), i, label, copies_now);
	EACH(peers) if (i != ours && has_block(&to, i)) add_receive(r, block_of(&to, i), i, label);
	return r;
}

/* In an intercommunicator, the root gives MPI_ROOT, and the rest of its group MPI_PROC_NULL. */
int root_as_peer(int root, MPI_Comm comm) {
	const struct communicator *c = communicator(comm);
	return remote_size(c) && (root == MPI_ROOT || root == MPI_PROC_NULL) ? NOBODY : check_peer(c, root);
}

int peers_of_root(int root, MPI_Comm comm) {
	const struct communicator *c = communicator(comm);
	return root == (remote_size(c) ? MPI_ROOT : c->rank) ? EVERYBODY : NOBODY;
}

static struct request *broadcast(MPI_Comm comm, struct data data, int root) {
	int peer = peers_of_root(root, comm);
	return move_blocks(comm, (struct side){peer, data}, (struct side){peer == NOBODY ? root_as_peer(root, comm) : NOBODY, data}, false);
}

static struct request *gather_to_all(MPI_Comm comm, struct side from, struct side to) {
	if (from.data.buffer == MPI_IN_PLACE && !remote_size(communicator(comm))) from.data = block_of(&to, communicator(comm)->rank);
	return move_blocks(comm, from, to, false);
}

static struct request *all_to_all(MPI_Comm comm, struct side from, struct side to) {
	bool in_place = from.data.buffer == MPI_IN_PLACE;
	return move_blocks(comm, in_place ? to : from, to, in_place);
}

#define FROM const void *from, int from_n, MPI_Datatype from_type
#define FROM_EACH const void *from, const int from_n[], const int from_at[], MPI_Datatype from_type
#define FROM_TYPED const void *from, const int from_n[], const int from_at[], const MPI_Datatype from_types[]
#define TO void *to, int to_n, MPI_Datatype to_type
#define TO_EACH void *to, const int to_n[], const int to_at[], MPI_Datatype to_type
#define TO_TYPED void *to, const int to_n[], const int to_at[], const MPI_Datatype to_types[]

#define SAME(s, peer) ((struct side){peer, {(void *)s, s##_n, s##_type}})
#define ROW(s, peer) ((struct side){peer, {(void *)s, s##_n, s##_type}, true})
#define PLACED(s, peer) ((struct side){peer, {(void *)s, 0, s##_type}, false, s##_n, s##_at})
#define TYPED(s) ((struct side){EVERYBODY, {(void *)s}, false, s##_n, s##_at, s##_types})
#define THE_ROOT root_as_peer(root, comm)
#define IF_ROOT peers_of_root(root, comm)

COLLECTIVE(Barrier, barrier, (), share_rows(comm, NULL, 0))
COLLECTIVE(Bcast, bcast, (TO, int root,), broadcast(comm, SAME(to, NOBODY).data, root))
COLLECTIVE(Gather, gather, (FROM, TO, int root,), move_blocks(comm, SAME(from, THE_ROOT), ROW(to, IF_ROOT), false))
COLLECTIVE(Gatherv, gatherv, (FROM, TO_EACH, int root,), move_blocks(comm, SAME(from, THE_ROOT), PLACED(to, IF_ROOT), false))
COLLECTIVE(Scatter, scatter, (FROM, TO, int root,), move_blocks(comm, ROW(from, IF_ROOT), SAME(to, THE_ROOT), false))
COLLECTIVE(Scatterv, scatterv, (FROM_EACH, TO, int root,), move_blocks(comm, PLACED(from, IF_ROOT), SAME(to, THE_ROOT), false))
COLLECTIVE(Allgather, allgather, (FROM, TO,), gather_to_all(comm, SAME(from, EVERYBODY), ROW(to, EVERYBODY)))
COLLECTIVE(Allgatherv, allgatherv, (FROM, TO_EACH,), gather_to_all(comm, SAME(from, EVERYBODY), PLACED(to, EVERYBODY)))
COLLECTIVE(Alltoall, alltoall, (FROM, TO,), all_to_all(comm, ROW(from, EVERYBODY), ROW(to, EVERYBODY)))
COLLECTIVE(Alltoallv, alltoallv, (FROM_EACH, TO_EACH,), all_to_all(comm, PLACED(from, EVERYBODY), PLACED(to, EVERYBODY)))
COLLECTIVE(Alltoallw, alltoallw, (FROM_TYPED, TO_TYPED,), all_to_all(comm, TYPED(from), TYPED(to)))
