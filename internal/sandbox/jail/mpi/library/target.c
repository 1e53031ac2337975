/* What a rank does for the origins that access its windows. See windows.h. */
#include "windows.h"

/* Returns the end of the attached memory that goes on from an address without a gap. */
static MPI_Aint end_of_memory(const struct window *w, MPI_Aint at) {
	for (const struct region *r = w->regions; r; r = r->next)
		if (at >= r->start && at - r->start < r->bytes) return end_of_memory(w, r->start + r->bytes);
	return at;
}

static void check_inside(const struct window *w, int origin, MPI_Aint array, const struct type *t, MPI_Aint bytes) {
	MPI_Aint start = 0, end = 0; /* of what was found inside last */
	for (; bytes > 0; array += extent_of(t))
		for (const struct run *r = t->runs; r < t->runs + t->run_count && bytes > 0; r++) {
			MPI_Aint at = array + r->offset, n = is_dense(t) || bytes < r->bytes ? bytes : r->bytes;
			if (at < start || at + n > end) end = end_of_memory(w, start = at);
			if (at + n > end) stop("rank %d of a window accessed memory that rank %d has not put in it", origin, own_rank(w));
			bytes -= n;
		}
}

/* The packed values may lack alignment and padding, so they are first laid out as arrays. */
static void combine(const struct entry *e, const char *given, char *array, const struct type *layout) {
	MPI_Datatype element = MPI_Type_f2c(e->element);
	struct operation op = operation_of(MPI_Op_f2c(e->op));
	MPI_Aint count = e->given_bytes / type_of(element)->size, bytes = (count * EXTENT(element) + 15) & -16;
	char *left = allocate(3 * bytes), *right = left + bytes, *packed = right + bytes;
	if (count > INT32_MAX) lacks("MPI_Accumulate for over 2^31 elements");
	walk(array, layout, packed, e->given_bytes, true);
	unpack(given, e->given_bytes, left, element), unpack(packed, e->given_bytes, right, element);
	apply(&op, left, right, count, element), pack(right, element, packed, e->given_bytes);
	walk(array, layout, packed, e->given_bytes, false), free(left);
}

static void perform(struct window *w, int origin, const struct entry *e, char *fetched) {
	struct type layout = {.upper = e->extent, .run_count = e->run_count, .runs = (struct run *)(e + 1)};
	EACH(e->run_count) layout.size += layout.runs[i].bytes;
	char *array = w->base + e->displacement * w->unit, *given = (char *)(layout.runs + layout.run_count);
	check_inside(w, origin, (MPI_Aint)array, &layout, e->fetched_bytes ?: e->given_bytes);
	walk(array, &layout, fetched, e->fetched_bytes, true);
	if (e->action == COMBINE) combine(e, given, array, &layout);
	else if (e->action == REPLACE) walk(array, &layout, given, e->given_bytes, false);
	else if (e->action == SWAP_IF_EQUAL && !memcmp(fetched, given + layout.size, layout.size)) memcpy(array, given, layout.size);
}

/* It frees the bytes once they are sent. */
static void reply(struct window *w, int origin, void *bytes, MPI_Aint count) {
	struct request *r = begin_request(communicator(w->comm));
	r->work = bytes;
	add_send(r, (struct data){bytes, count, MPI_BYTE}, origin, REPLY_LABEL, false), let_go(r);
}

static void answer_waiter(struct window *w, int rank, bool is_granted) { reply(w, rank, duplicate(&is_granted, 1), 1); }

static void grant_locks(struct window *w) {
	for (int i = 0; i < w->waiter_count && !w->has_writer;) {
		struct waiter next = w->waiters[i];
		if (next.lock == EXCLUSIVE && w->readers > 0) {
			i++;
			continue;
		}
		if (next.lock == EXCLUSIVE) w->has_writer = true, w->overtakings = 0;
		else w->readers++;
		memmove(w->waiters + i, w->waiters + i + 1, (--w->waiter_count - i) * sizeof next);
		answer_waiter(w, next.rank, true);
	}
}

/* A reader must be able to overtake a writer that waits, since the present readers may be waiting for it. But readers that
 * poll could then keep the writer out for ever, with no chance to break their rhythm. So each has to ask once more than the last. */
static void queue_for_lock(struct window *w, const struct batch *b) {
	bool overtakes = b->takes == SHARED && !w->has_writer && w->waiter_count > 0;
	if (overtakes && b->refusals < w->overtakings) return answer_waiter(w, b->origin, false);
	w->overtakings += overtakes, w->waiters[w->waiter_count++] = (struct waiter){b->origin, b->takes};
}

static void serve(struct window *w, const struct batch *b) {
	if (b->takes) return queue_for_lock(w, b), grant_locks(w);
	char *fetched = allocate(b->reply_bytes), *next = fetched;
	for (const struct entry *e = (void *)(b + 1); (char *)e < (char *)b + b->bytes; e = (void *)e + entry_bytes(e)) perform(w, b->origin, e, next), next += e->fetched_bytes;
	if (b->releases == SHARED) w->readers--;
	if (b->releases == EXCLUSIVE) w->has_writer = false;
	reply(w, b->origin, fetched, b->reply_bytes), grant_locks(w);
}

/* There is one receive at a time, for a head or for the rest of one. So an origin's batches are served in their order. */
static struct request *listener;
static union { struct batch batch; char bytes[HEAD_BYTES]; } head;

static void listen(void (*then)(void *), void *work, struct data room, int rank, uint64_t label) {
	struct request *r = listener = begin_request(communicator(MPI_COMM_WORLD));
	r->finish = then, r->work = work;
	add_receive(r, room, rank, label), let_go(r);
}

static struct window *window_of(const struct batch *b) { return FIND(WINDOW, b->window); }

static void after_rest(void *batch) { serve(window_of(batch), batch), start_listening(); }

static void after_head(void *unused) {
	if (head.batch.bytes <= HEAD_BYTES) return after_rest(&head.batch);
	char *whole = memcpy(allocate(head.batch.bytes), head.bytes, HEAD_BYTES);
	int origin = communicator(window_of(&head.batch)->comm)->group.members[head.batch.origin];
	listen(after_rest, whole, (struct data){whole + HEAD_BYTES, head.batch.bytes - HEAD_BYTES, MPI_BYTE}, origin, REST_LABEL);
}

void start_listening(void) { listen(after_head, NULL, (struct data){head.bytes, HEAD_BYTES, MPI_BYTE}, MPI_ANY_SOURCE, HEAD_LABEL); }
void stop_listening(void) { listener->finish = NULL, cancel_receive(listener); }

void serve_now(void) {
	listener->awaited = true;
	exchange(STANDSTILL);
	listener->awaited = false;
}

/* A rank may poll its own memory, and then others must get their turn. But to stop all ranks each time would be slow. */
void serve_now_and_then(void) {
	enum { CALLS_BETWEEN = 64 };
	static unsigned calls;
	if (++calls % CALLS_BETWEEN == 0) serve_now();
	else if (has_mail()) exchange(ALL_FINISHED);
}
