/* The accesses that a rank makes to a window. They are collected in a batch for each target, which is sent when it is full, or when the rank next waits or tests. */
#include "windows.h"

enum { FULL_BATCH_BYTES = 64 << 10, MOST_ERRANDS = 256 };

/* An errand is a batch, and the places of what it fetches. */
struct errand {
	struct errand *next;
	struct window *window;
	struct target *target;
	struct request *request;
	struct batch *batch;
	char *reply;
	struct result { struct data data; MPI_Aint bytes; struct request *request; /* the program's, if any */ } *results;
	size_t batch_room, result_room, result_count;
};

/* Those that have not been answered, oldest first. */
static struct errand *errands, **end_of_errands = &errands;
static int errand_count, open_count;

static void *grown(void *memory, size_t *room, size_t bytes) {
	if (bytes > *room && !(memory = realloc(memory, *room = bytes > 2 * *room ? bytes : 2 * *room))) stop("there is no memory for %zu more bytes", bytes);
	return memory;
}

/* Waits for the replies from some targets. It may return early. */
static void await_errands(const struct target *first, int count) {
	for (struct errand *e = errands; e; e = e->next) e->request->awaited = e->target >= first && e->target < first + count;
	exchange(ALL_FINISHED);
	for (struct errand *e = errands; e; e = e->next) e->request->awaited = false;
}

static struct errand *open_errand(struct window *w, int rank) {
	struct target *t = &w->targets[check_rank(window_size(w), rank)];
	if (t->open) return t->open;
	while (errand_count >= MOST_ERRANDS) await_errands(errands->target, 1);
	struct batch empty = {sizeof empty, .window = w->handles[rank], .origin = own_rank(w)};
	struct errand errand = {NULL, w, t, begin_request(communicator(w->comm)), duplicate(&empty, sizeof empty), .batch_room = sizeof empty};
	*end_of_errands = t->open = duplicate(&errand, sizeof errand);
	end_of_errands = &t->open->next, errand_count++, open_count++, t->unanswered++;
	return t->open;
}

static void expect(struct errand *e, struct data data, MPI_Aint bytes, struct request *r) {
	e->results = grown(e->results, &e->result_room, (e->result_count + 1) * sizeof *e->results);
	keep_type(data.type), e->results[e->result_count++] = (struct result){data, bytes, r}, e->batch->reply_bytes += bytes;
	if (r) r->unfinished++, r->carrier = e->request;
}

static void finish_errand(void *work) {
	struct errand *e = work, **link = &errands;
	char *fetched = e->reply;
	for (struct result *r = e->results; r < e->results + e->result_count; fetched += r++->bytes) {
		unpack(fetched, r->bytes, r->data.buffer, r->data.type), MPI_Type_free(&r->data.type);
		if (r->request) r->request->carrier = NULL, finish_one(r->request);
	}
	while (*link != e) link = &(*link)->next;
	if (!(*link = e->next)) end_of_errands = link;
	errand_count--, e->target->unanswered--;
	free(e->batch), free(e->reply), free(e->results);
}

static void send_errand(struct errand *e) {
	struct request *r = e->request;
	MPI_Aint head_bytes = e->batch->bytes < HEAD_BYTES ? e->batch->bytes : HEAD_BYTES;
	int rank = e->target - e->window->targets;
	e->target->open = NULL, open_count--;
	r->finish = finish_errand, r->work = e;
	add_receive(r, (struct data){e->reply = allocate(e->batch->reply_bytes), e->batch->reply_bytes, MPI_BYTE}, rank, REPLY_LABEL);
	add_send(r, (struct data){e->batch, head_bytes, MPI_BYTE}, rank, HEAD_LABEL, false);
	if (e->batch->bytes > head_bytes) add_send(r, (struct data){(char *)e->batch + head_bytes, e->batch->bytes - head_bytes, MPI_BYTE}, rank, REST_LABEL, false);
	let_go(r);
}

/* To send one may finish others, so each search begins anew. */
bool send_accesses(void) {
	bool has_any = open_count > 0;
	while (open_count > 0) {
		struct errand *e = errands;
		while (e->target->open != e) e = e->next;
		send_errand(e);
	}
	return has_any;
}

static int count_unanswered(const struct target *first, int count) {
	int sum = 0;
	EACH(count) sum += first[i].unanswered;
	return sum;
}

void complete_accesses(struct window *w, int rank) {
	int first = rank == EVERYBODY ? 0 : check_rank(window_size(w), rank), count = rank == EVERYBODY ? window_size(w) : 1;
	send_accesses();
	if (count_unanswered(w->targets + first, count) == 0) serve_now_and_then();
	while (count_unanswered(w->targets + first, count) > 0) await_errands(w->targets + first, count);
	offer_sends();
}

void ask_for_lock(struct window *w, int rank, enum lock lock, int refusals, bool *is_granted) {
	send_accesses();
	struct errand *e = open_errand(w, rank);
	e->batch->takes = lock, e->batch->refusals = refusals;
	expect(e, (struct data){is_granted, 1, MPI_BYTE}, 1, NULL), send_errand(e);
}

void give_back_lock(struct window *w, int rank, enum lock lock) { open_errand(w, rank)->batch->releases = lock; }

/* Returns the one predefined datatype that another is made of. */
static MPI_Datatype element_of(MPI_Datatype handle) {
	const struct type *t = type_of(handle);
	MPI_Datatype found = t->combiner == MPI_COMBINER_NAMED ? handle : MPI_DATATYPE_NULL;
	EACH(t->type_count) {
		if (type_of(t->types[i])->size == 0 || (t->combiner == MPI_COMBINER_STRUCT && t->integers[1 + i] == 0)) continue;
		MPI_Datatype element = element_of(t->types[i]);
		if (found != MPI_DATATYPE_NULL && found != element) stop("the program accumulates into a datatype that mixes %s and %s", type_of(found)->name, type_of(element)->name);
		found = element;
	}
	return found;
}

static MPI_Aint bytes_of(struct data data) {
	if (data.count < 0) stop("the program gave a one-sided call the count %ld", data.count);
	return data.count ? data.count * type_of(data.type)->size : 0;
}

/* The target's data has a displacement in place of its buffer. */
struct one_sided { MPI_Win win; int rank; struct data target; enum action action; MPI_Op op; struct data given, result; bool fetches; };

static void add_entry(struct errand *e, struct one_sided a, struct request *r) {
	const struct type *t = type_of(a.target.type);
	struct entry entry = {(MPI_Aint)a.target.buffer, extent_of(t), t->run_count, bytes_of(a.given), a.fetches ? bytes_of(a.target) : 0, a.action};
	check_room(entry.given_bytes, (a.action == SWAP_IF_EQUAL ? 2 : 1) * bytes_of(a.target)), check_room(entry.fetched_bytes, bytes_of(a.result));
	if (a.action == COMBINE) entry.op = MPI_Op_c2f(a.op), entry.element = MPI_Type_c2f(element_of(a.target.type));
	e->batch = grown(e->batch, &e->batch_room, e->batch->bytes + entry_bytes(&entry));
	char *runs = mempcpy((char *)e->batch + e->batch->bytes, &entry, sizeof entry), *given = mempcpy(runs, t->runs, t->run_count * sizeof *t->runs);
	if (entry.given_bytes > 0) pack(a.given.buffer, a.given.type, given, entry.given_bytes);
	if (a.fetches) expect(e, a.result, entry.fetched_bytes, r);
	e->batch->bytes += entry_bytes(&entry);
}

/* What is given is copied at once, so only a request that fetches has anything to wait for. An access to our own rank is performed at once. */
static void access_window(struct one_sided a, MPI_Request *request) {
	struct window *w = window(a.win);
	struct request *r = request ? begin_request(communicator(w->comm)) : NULL;
	if (a.rank != MPI_PROC_NULL && bytes_of(a.target) + bytes_of(a.given) > 0) {
		if (a.rank == own_rank(w)) serve_now_and_then();
		struct errand *e = open_errand(w, a.rank);
		add_entry(e, a, r);
		if (a.rank == own_rank(w) || e->batch->bytes + e->batch->reply_bytes >= FULL_BATCH_BYTES) send_errand(e);
	}
	if (r) hand_over(r, request);
}

static struct one_sided combining(struct one_sided a, MPI_Op op) {
	if (is_ours((intptr_t)op)) stop("the program gave a one-sided call an operation of its own, which MPI does not allow");
	a.op = op, a.action = op == MPI_NO_OP ? FETCH : op == MPI_REPLACE ? REPLACE : COMBINE;
	if (op == MPI_NO_OP) a.given.count = 0;
	return a;
}

#define DATA(d) d, int d##_n, MPI_Datatype d##_type
#define TARGET int rank, MPI_Aint at, int n, MPI_Datatype type
#define OF(d) {(void *)d, d##_n, d##_type}
#define AT(...) ((struct one_sided){win, rank, {(void *)at, n, type}, __VA_ARGS__})
#define ACCESS(Name, name, parameters, access) \
	CALL(Name, (BARE parameters, MPI_Win win), access_window(access, NULL)) \
	CALL(R##name, (BARE parameters, MPI_Win win, MPI_Request *request), access_window(access, request))

ACCESS(Put, put, (const void *DATA(from), TARGET), AT(REPLACE, .given = OF(from)))
ACCESS(Get, get, (void *DATA(to), TARGET), AT(FETCH, .result = OF(to), true))
ACCESS(Accumulate, accumulate, (const void *DATA(from), TARGET, MPI_Op op), combining(AT(.given = OF(from)), op))
ACCESS(Get_accumulate, get_accumulate, (const void *DATA(from), void *DATA(to), TARGET, MPI_Op op), combining(AT(.given = OF(from), OF(to), true), op))
CALL(Fetch_and_op, (const void *from, void *to, MPI_Datatype type, int rank, MPI_Aint at, MPI_Op op, MPI_Win win),
	MPI_Get_accumulate(from, 1, type, to, 1, type, rank, at, 1, type, op, win))

int MPI_Compare_and_swap(const void *from, const void *compared, void *to, MPI_Datatype type, int rank, MPI_Aint at, MPI_Win win) {
	const struct type *t = type_of(type);
	char both[16];
	if (t->arithmetic.form != SCALAR || 2 * t->size > sizeof both) stop("the program gave MPI_Compare_and_swap a datatype that is no integer");
	memcpy(mempcpy(both, from, t->size), compared, t->size);
	int n = 1;
	access_window(AT(SWAP_IF_EQUAL, .given = {both, 2, type}, {to, 1, type}, true), NULL);
	return MPI_SUCCESS;
}
