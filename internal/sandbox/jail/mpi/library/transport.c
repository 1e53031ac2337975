/* Moves messages between ranks. The jail's kernel has the queues, and matches their messages to our receives.
 *
 * A system call costs as much as copying 100 KB, so a send is held back until the program next waits or tests.
 * A whole exchange of halos is then one call. If the program does something else first, the kernel fetches the send.
 * A message to our own rank needs none: it stays in this file. */
#include "library.h"
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

/* The kernel's tag is a label, with the receiver's context in bits 32 to 60. */
#define TAG_BITS 0xffffffffUL

static bool is_access(uint64_t tag) { return tag & RECEIPT_LABEL && tag & COLLECTIVE_LABEL; }
static bool needs_receipt(uint64_t tag) { return tag & SYNCHRONOUS_LABEL && !is_access(tag); }

enum {
	MAX_SENDS = 1024,
	MAX_RECEIVES = MAX_TRANSFERS - MAX_SENDS - TRANSFERS_AHEAD - 1,
	/* The real libraries copy a short message at once, and some programs rely on that by mistake. */
	EAGER_BYTES = 8192,
};

/* A part is one transfer of a request. It owns packed bytes unless the kernel can use the program's own. */
struct part {
	struct part *next;
	struct transfer transfer;
	struct request *request;
	struct data data;
	char *packed;
};

/* Each has the oldest first. Those in to_ourselves belong to no request any more. */
static struct list { struct part *first, **end; int count; } sends = {.end = &sends.first}, receives = {.end = &receives.first}, to_ourselves = {.end = &to_ourselves.first};

/* The transfers of sends. The kernel may read and change those that are counted, between any two instructions. */
static struct { volatile long count; struct transfer transfers[MAX_SENDS]; } held;

static void set_held(long count) {
	atomic_signal_fence(memory_order_seq_cst);
	held.count = count;
	atomic_signal_fence(memory_order_seq_cst);
}

static volatile struct news news;

int world_rank, world_size = 1;

void join_world(void) {
	if (!getenv(LAUNCHER_ID)) return;
	long place = syscall(RANK_CALL);
	world_size = place >> 32, world_rank = (int)place;
	if (world_size > 1) syscall(HOLD_CALL, &held), syscall(WATCH_CALL, &news);
}

/* A thread's turn can end while it is in an exchange. If another then changed the lists, messages would be lost. */
static _Atomic pthread_t in_exchange;

/* While that thread only receives, one other may send. */
static _Atomic pthread_t in_side_send;

static void check_no_other(pthread_t thread) {
	if (thread && thread != pthread_self()) stop("two threads of a rank called it at once, which needs MPI_THREAD_MULTIPLE, and this MPI gives only MPI_THREAD_SERIALIZED");
}

static void check_alone(void) { check_no_other(in_exchange); }

static void append(struct list *list, struct part *p) {
	check_alone();
	p->next = NULL, *list->end = p;
	list->end = &p->next, list->count++;
}

static struct part *take(struct list *list, struct part **link) {
	check_alone();
	struct part *p = *link;
	if (!(*link = p->next)) list->end = link;
	list->count--;
	return p;
}

#define EACH_LINK(list) for (struct part **link = &(list).first; *link; link = &(*link)->next)

static bool matches(const struct transfer *receive, const struct transfer *own) {
	return (receive->peer == world_rank || receive->peer == ANY_PEER) && ((receive->tag ^ own->tag) & receive->mask) == 0;
}

static struct part *new_part(struct request *r, struct transfer transfer, struct data data, bool packs) {
	const struct type *t = type_of(data.type = data.count ? data.type : MPI_BYTE);
	if (data.count < 0) stop("the program gave a message the count %ld", data.count);
	struct part *p = duplicate(&(struct part){NULL, transfer, r, data}, sizeof *p);
	p->transfer.size = data.count * t->size;
	if (packs || t->run_count != 1 || (data.count > 1 && !is_dense(t))) p->transfer.address = p->packed = allocate(p->transfer.size);
	else p->transfer.address = (char *)data.buffer + t->runs[0].offset;
	keep_type(data.type), r->unfinished++;
	return p;
}

static void finish_part(struct part *p) {
	if (p->request) finish_one(p->request);
	MPI_Type_free(&p->data.type), free(p->packed), free(p);
}

static void finish_receive(struct part *p) {
	const struct transfer *t = &p->transfer;
	int sender = rank_in(&p->request->comm->reach, t->peer);
	check_room(t->moved, t->size);
	if (p->packed) unpack(p->packed, t->moved, p->data.buffer, p->data.type);
	if (!(t->tag & (COLLECTIVE_LABEL | RECEIPT_LABEL))) set_status(&p->request->status, sender, t->tag & TAG_BITS, t->moved);
	if (needs_receipt(t->tag)) add_send(p->request, (struct data){0}, sender, RECEIPT_LABEL | (t->tag & TAG_BITS), false);
	finish_part(p);
}

static void deliver(struct part *own, struct part *receive) {
	struct transfer *t = &receive->transfer;
	t->peer = world_rank, t->tag = own->transfer.tag, t->moved = own->transfer.size;
	if (t->moved <= t->size) memcpy(t->address, own->packed, t->moved);
	finish_part(own), finish_receive(receive);
}

/* It makes a call of its own, and leaves the lists to the thread that listens. It reports whether there is such a thread. */
static bool send_beside_listener(struct part *p) {
	check_no_other(in_side_send);
	if (!in_exchange) return false;
	check_no_other(atomic_exchange(&in_side_send, pthread_self()));
	bool listens = in_exchange && !sends.first;
	if (listens) syscall(EXCHANGE_CALL, &p->transfer, 1L, (long)ALL_FINISHED);
	in_side_send = 0;
	return listens;
}

void add_send(struct request *r, struct data data, int rank, uint64_t label, bool copies_now) {
	int peer = r->comm->reach.members[rank];
	const int *contexts = (is_access(label) ? communicator(MPI_COMM_WORLD) : r->comm)->contexts;
	copies_now |= peer == world_rank || (data.count > 0 && data.count * type_of(data.type)->size <= EAGER_BYTES);
	struct part *p = new_part(r, (struct transfer){SENDS, peer, label | (uint64_t)contexts[peer] << 32}, data, copies_now);
	if (p->packed) pack(data.buffer, p->data.type, p->packed, p->transfer.size);
	if (needs_receipt(label)) add_receive(r, (struct data){0}, rank, RECEIPT_LABEL | (label & TAG_BITS));
	if (peer != world_rank) {
		if (send_beside_listener(p)) return finish_part(p);
		held.transfers[sends.count] = p->transfer;
		append(&sends, p), set_held(sends.count);
		if (sends.count == MAX_SENDS) flush_sends();
		return;
	}
	p->request = NULL, finish_one(r);
	EACH_LINK(receives) if (matches(&(*link)->transfer, &p->transfer)) return deliver(p, take(&receives, link));
	append(&to_ourselves, p);
}

static struct transfer wanted(const struct communicator *c, int rank, int64_t label) {
	return (struct transfer){
		.peer = rank == MPI_ANY_SOURCE ? ANY_PEER : c->reach.members[rank],
		.tag = (label == MPI_ANY_TAG ? 0 : label) | (uint64_t)c->contexts[world_rank] << 32,
		.mask = ~(SYNCHRONOUS_LABEL | (label == MPI_ANY_TAG ? TAG_BITS : 0)),
	};
}

/* A test takes 20 ns on the job's clock, and a standstill hundreds of times as long on a real one. So after thousands of tests in a row
 * have found nothing new, more and more are answered here. That ends when any message comes,
 * and pauses while another rank is busy: each of its system calls would have to wait for all those tests.
 * A short loop that also makes system calls is not counted, so that the kernel can see it repeat itself.
 * The longest round is a prime number of tests, so that a loop over several does not always ask for the same one. */
enum { SHORT_LOOP_TESTS = 64, PATIENT_TESTS = 4096, TESTS_PER_STRIDE = 16, MOST_UNASKED = 1020 };
static struct { long in_vain, unasked, waiting; bool is_job_busy; struct transfer peek; } tests;

static bool answers_test_itself(const struct transfer *peek) {
	bool may_find_old_message = peek && tests.waiting && memcmp(peek, &tests.peek, sizeof *peek);
	if (peek) tests.peek = *peek;
	if (sends.first || may_find_old_message || news.has_mail || (news.has_called && tests.in_vain < SHORT_LOOP_TESTS)) tests.in_vain = 0;
	if (tests.is_job_busy || tests.unasked >= (tests.in_vain - PATIENT_TESTS) / TESTS_PER_STRIDE) return false;
	return check_alone(), ++tests.unasked;
}

static void note_exchange(enum until until, long result) {
	long waiting = result & ~IS_BUSY;
	if (until != STANDSTILL || waiting != tests.waiting) tests.in_vain = 0;
	else if (tests.in_vain < PATIENT_TESTS + TESTS_PER_STRIDE * MOST_UNASKED) tests.in_vain++;
	tests.unasked = 0, tests.waiting = waiting, tests.is_job_busy = result & IS_BUSY;
}

void add_receive(struct request *r, struct data data, int rank, int64_t label) {
	tests.in_vain = 0;
	struct part *p = new_part(r, wanted(r->comm, rank, label), data, false);
	EACH_LINK(to_ourselves) if (matches(&p->transfer, &(*link)->transfer)) return deliver(take(&to_ourselves, link), p);
	if (receives.count == MAX_RECEIVES && world_size > 1) stop("a rank has posted %d receives that have not finished, which is the most that it may", MAX_RECEIVES);
	append(&receives, p);
}

/* A rank that has posted a receive from the same peer is mostly exchanging halos, and about to wait. But it may be handing out work, and about to
 * compute. Then a standstill soon has to fetch a send, and so many of the next are made at once. See journal/posted-halos.md. */
enum { SENDS_AFTER_FETCH = 256 };
static int prompt_sends;

bool may_hold_send(const struct communicator *c, int rank) {
	if (prompt_sends > 0) return prompt_sends--, false;
	EACH_LINK(receives) if ((*link)->transfer.peer == c->reach.members[rank] && (*link)->request->comm == c) return true;
	return false;
}

bool cancel_receive(struct request *r) {
	EACH_LINK(receives) {
		if ((*link)->request != r || (*link)->transfer.mask == UINT64_MAX) continue;
		uint64_t tag = (*link)->transfer.tag;
		if (tag & (RECEIPT_LABEL | COLLECTIVE_LABEL) && !is_access(tag)) lacks("MPI_Cancel for a synchronous send, a collective call or a one-sided one");
		finish_part(take(&receives, link));
		return true;
	}
	return false;
}

enum purpose { TO_FLUSH, TO_OFFER, TO_AWAIT };

/* Makes the system call. It reports whether the receives have left more to do: messages to send, or the next access to look for. */
static bool call_once(enum until until, enum purpose purpose, struct transfer *peek) {
	static struct transfer transfers[MAX_TRANSFERS];
	struct transfer *t = transfers;
	check_alone(), in_exchange = pthread_self();
	EACH_LINK(receives) {
		*t = (*link)->transfer;
		t++->flags = purpose == TO_AWAIT && (*link)->request->awaited ? AWAITED : 0;
	}
	set_held(0);
	memcpy(t, held.transfers, sends.count * sizeof *t);
	EACH_LINK(sends) {
		if (t->flags & FINISHED) prompt_sends = SENDS_AFTER_FETCH;
		bool must_finish = purpose == TO_FLUSH || (purpose == TO_AWAIT && until != STANDSTILL && t->size > EAGER_BYTES && (*link)->request->awaited);
		t++->flags |= must_finish ? 0 : OFFERED;
	}
	if (peek) *t++ = *peek;
	news.has_mail = false, news.has_called = false;
	note_exchange(until, exchange_transfers(transfers, t - transfers, until, tests.unasked));
	in_exchange = 0;
	if (peek && (*peek = t[-1]).flags & FINISHED) tests.in_vain = 0;

	/* Finishing a receive may send a receipt, so the lists are put in order first. */
	struct list arrived = {.end = &arrived.first};
	t = transfers;
	for (struct part **link = &receives.first; *link; t++) {
		if (t->flags & FINISHED || t->moved != (*link)->transfer.moved) tests.in_vain = 0;
		(*link)->transfer = *t;
		if (t->flags & FINISHED) append(&arrived, take(&receives, link));
		else link = &(*link)->next;
	}
	int staying = 0;
	for (struct part **link = &sends.first; *link; t++) {
		struct request *r = (*link)->request;
		if (r && t->size <= EAGER_BYTES) (*link)->request = NULL, finish_one(r); /* it has been copied, so it may wait behind a long one */
		t->flags &= ~OFFERED;
		if (t->flags & FINISHED) finish_part(take(&sends, link));
		else held.transfers[staying++] = *t, link = &(*link)->next;
	}
	set_held(staying);
	bool has_served = false;
	while (arrived.first) has_served |= is_access(arrived.first->transfer.tag), finish_receive(take(&arrived, &arrived.first));
	return has_served || sends.count > staying;
}

static void call_kernel(enum until until, enum purpose purpose, struct transfer *peek) {
	for (bool again = call_once(until, purpose, peek); again;) again = call_once(ALL_FINISHED, TO_OFFER, NULL);
}

bool has_mail(void) { return news.has_mail; }

void flush_sends(void) {
	if (sends.first) call_kernel(ALL_FINISHED, TO_FLUSH, NULL);
}

void offer_sends(void) {
	if (sends.first) call_kernel(ALL_FINISHED, TO_OFFER, NULL);
}

static void exchange_and_peek(enum until until, struct transfer *peek) {
	if (send_accesses() && until == ONE_FINISHED) return; /* since one may have finished meanwhile */
	if (until == STANDSTILL && answers_test_itself(peek)) return;
	if (world_size > 1) call_kernel(until, TO_AWAIT, peek);
	else if (until != STANDSTILL) stop("the program waits for a message that nobody has sent, or that nobody receives, and it has one rank: start it with mpirun -np N");
}

/* It may return early, so the caller must look at its requests again. */
void exchange(enum until until) { exchange_and_peek(until, NULL); }

bool probe(struct communicator *c, int rank, int tag, bool waits, MPI_Status *status) {
	struct transfer peek = wanted(c, rank, tag);
	EACH_LINK(to_ourselves) {
		const struct transfer *own = &(*link)->transfer;
		if (matches(&peek, own)) return set_status(status, c->rank, own->tag & TAG_BITS, own->size), true;
	}
	peek.flags = PEEKS | AWAITED;
	do exchange_and_peek(waits ? ALL_FINISHED : STANDSTILL, &peek);
	while (waits && !(peek.flags & FINISHED));
	if (peek.flags & FINISHED) set_status(status, rank_in(&c->reach, peek.peer), peek.tag & TAG_BITS, peek.moved);
	return peek.flags & FINISHED;
}
