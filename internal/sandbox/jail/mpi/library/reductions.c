/* Reductions. A rank that needs a result gets the values of all the others, and combines them as tree.h says. */
#include "library.h"
#include "tree.h"

/* Above this, the ranks share out the elements of a reduction. That takes a second system call, and changes no result. */
enum { SHARED_OUT_BYTES = 32 << 10 };

/* A share is what one rank computes: some elements, from the values of the first few ranks. It has none if ranks is 0. */
struct share { MPI_Aint first; int count, ranks; };

struct reduction {
	const void *from;
	void *to;
	MPI_Datatype type;
	MPI_Op op;
	MPI_Comm comm;
	MPI_Aint before, after; /* elements of our share that are for others of our group */
};

struct combining {
	struct reduction given;
	struct operation operation;
	struct share share;
	char *values[MAX_RANKS];
	_Alignas(16) char room[];
};

static void combine(void *work) {
	struct combining *c = work;
	struct step steps[MAX_RANKS];
	plan_tree(c->share.ranks, steps);
	EACH(c->share.ranks - 1) apply(&c->operation, c->values[steps[i].left], c->values[steps[i].right], c->share.count, c->given.type);
	int kept = c->share.count - c->given.before - c->given.after;
	copy_data(c->values[c->share.ranks - 1] + c->given.before * EXTENT(c->given.type), kept, c->given.type, c->given.to, kept, c->given.type);
	MPI_Type_free(&c->given.type);
}

/* The values lie as they would in the program's arrays, since its own operation may be given them. */
static struct combining *new_combining(struct reduction given, struct share share) {
	MPI_Aint lower, extent, span = share.count * EXTENT(given.type);
	MPI_Type_get_true_extent(keep_type(given.type), &lower, &extent);
	MPI_Aint start = (lower + (span < 0 ? span : 0)) & -16, bytes = (extent + labs(span) + 31) & -16;
	struct combining *c = allocate(sizeof *c + share.ranks * bytes);
	c->given = given, c->operation = operation_of(given.op), c->share = share;
	EACH(share.ranks) c->values[i] = c->room + i * bytes - start;
	return c;
}

static struct data values_for(struct reduction given, struct share share) {
	return (struct data){(char *)(given.from == MPI_IN_PLACE ? given.to : given.from) + share.first * EXTENT(given.type), share.count, given.type};
}

/* The shares are by the place in the communicator's reach. Only those of the peers and our own are used. */
static struct request *reduce(struct reduction given, const struct share shares[]) {
	uint64_t label;
	struct request *r = begin_collective(given.comm, &label);
	int place = own_place(r->comm);
	struct share ours = shares[place];
	EACH(peer_count(r->comm)) if (i != place && r->comm->rank < shares[i].ranks) add_send(r, values_for(given, shares[i]), i, label, false);
	if (ours.ranks == 0) return r;
	struct data own = values_for(given, ours);
	if (r->comm->reach.size == 1) return copy_data(own.buffer, own.count, own.type, given.to, own.count, own.type), r;
	struct combining *c = r->work = new_combining(given, ours);
	r->finish = combine;
	EACH(ours.ranks) {
		if (i == place) copy_data(own.buffer, own.count, own.type, c->values[i], own.count, own.type);
		else add_receive(r, (struct data){c->values[i], own.count, own.type}, i, label);
	}
	return r;
}

static int size_of(MPI_Comm comm) { return communicator(comm)->group.size; }

enum scope { AT_ROOT, EVERYWHERE, UP_TO_EACH, BEFORE_EACH };

/* In an intercommunicator, each group gets the result of the other's values. */
static struct request *reduce_whole(struct reduction given, int count, enum scope scope, int root) {
	const struct communicator *c = scope >= UP_TO_EACH ? intracommunicator(given.comm, "MPI_Scan or MPI_Exscan") : communicator(given.comm);
	struct share shares[MAX_RANKS];
	int root_at = scope != AT_ROOT ? NOBODY : peers_of_root(root, given.comm) == EVERYBODY ? own_place(c) : root_as_peer(root, given.comm);
	if (remote_size(c) && given.from == MPI_IN_PLACE && (scope != AT_ROOT || root >= 0)) stop("the program gave MPI_IN_PLACE with an intercommunicator");
	EACH(c->reach.size) {
		int all = i < remote_size(c) ? c->group.size : peer_count(c);
		shares[i] = (struct share){0, count, scope == UP_TO_EACH ? i + 1 : scope == BEFORE_EACH ? i : scope == EVERYWHERE || i == root_at ? all : 0};
	}
	return reduce(given, shares);
}

/* With no counts, each rank gets as many elements. A remote group does not know our counts, and so sends all that it has. */
static struct request *reduce_and_scatter(struct reduction given, const int counts[], int each) {
	const struct communicator *c = communicator(given.comm);
	struct share shares[MAX_RANKS];
	MPI_Aint total = 0;
	EACH(c->group.size) shares[i] = (struct share){total, counts ? counts[i] : each, c->group.size}, total += shares[i].count;
	if (!remote_size(c)) return reduce(given, shares);
	if (total > INT32_MAX) lacks("MPI_Reduce_scatter for over 2^31 elements in an intercommunicator");
	given.before = shares[c->rank].first, given.after = total - given.before - shares[c->rank].count;
	return reduce_whole(given, total, EVERYWHERE, 0);
}

static void reduce_now(struct reduction given, int count, enum scope scope, int root) {
	int size = size_of(given.comm), rank = communicator(given.comm)->rank, counts[MAX_RANKS], at[MAX_RANKS];
	const struct type *t = remote_size(communicator(given.comm)) ? NULL : type_of(given.type);
	if (!t || size < 3 || count * t->size <= SHARED_OUT_BYTES || is_ours((intptr_t)given.op) || t->arithmetic.form == DERIVED)
		return wait_and_free(reduce_whole(given, count, scope, root), MPI_STATUS_IGNORE);
	EACH(size) at[i] = (long)count * i / size, counts[i] = (long)count * (i + 1) / size - at[i];
	struct reduction part = {values_for(given, (struct share){0}).buffer, allocate(counts[rank] * extent_of(t)), given.type, given.op, given.comm};
	wait_and_free(reduce_and_scatter(part, counts, 0), MPI_STATUS_IGNORE);
	if (scope == AT_ROOT) MPI_Gatherv(part.to, counts[rank], given.type, given.to, counts, at, given.type, root, given.comm);
	else MPI_Allgatherv(part.to, counts[rank], given.type, given.to, counts, at, given.type, given.comm);
	free(part.to);
}

#define REDUCTION const void *from, void *to, int n, MPI_Datatype type, MPI_Op op
#define GIVEN ((struct reduction){from, to, type, op, comm})

CALL(Reduce, (REDUCTION, int root, MPI_Comm comm), reduce_now(GIVEN, n, AT_ROOT, root))
CALL(Allreduce, (REDUCTION, MPI_Comm comm), reduce_now(GIVEN, n, EVERYWHERE, 0))
LATER(reduce, (REDUCTION, int root,), reduce_whole(GIVEN, n, AT_ROOT, root))
LATER(allreduce, (REDUCTION,), reduce_whole(GIVEN, n, EVERYWHERE, 0))
COLLECTIVE(Scan, scan, (REDUCTION,), reduce_whole(GIVEN, n, UP_TO_EACH, 0))
COLLECTIVE(Exscan, exscan, (REDUCTION,), reduce_whole(GIVEN, n, BEFORE_EACH, 0))
COLLECTIVE(Reduce_scatter_block, reduce_scatter_block, (REDUCTION,), reduce_and_scatter(GIVEN, NULL, n))
COLLECTIVE(Reduce_scatter, reduce_scatter, (const void *from, void *to, const int counts[], MPI_Datatype type, MPI_Op op,), reduce_and_scatter(GIVEN, counts, 0))
