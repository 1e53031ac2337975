/* Messages that our rank sends to itself, and collective calls. A send is done at once: its message
 * goes to a receive that is waiting, or is copied into a queue. Only a synchronous send is not done until its message is received. */
#include "onerank.h"

void set_status(MPI_Status *status, int source, int tag, MPI_Aint bytes) {
	if (status == MPI_STATUS_IGNORE) return;
	status->MPI_SOURCE = source, status->MPI_TAG = tag;
#ifdef OPEN_MPI
	status->_ucount = bytes, status->_cancelled = false;
}
static MPI_Aint bytes_in(const MPI_Status *status) { return status->_ucount; }
#define CANCELLED(status) (status)->_cancelled
#else
	status->count_lo = bytes, status->count_hi_and_cancelled = bytes >> 32 << 1;
}
static MPI_Aint bytes_in(const MPI_Status *status) { return (MPI_Aint)(status->count_hi_and_cancelled >> 1) << 32 | (uint32_t)status->count_lo; }
#define CANCELLED(status) (status)->count_hi_and_cancelled /* the lowest bit */
#endif

static MPI_Count how_many(MPI_Aint bytes, MPI_Aint each) { return each == 0 ? 0 : bytes % each ? MPI_UNDEFINED : bytes / each; }

static MPI_Aint element_bytes(MPI_Datatype type) {
	if (type_of(type)->size > 0 && type_of(type)->element_bytes == 0) lacks("MPI_Get_elements for a datatype whose elements differ in size");
	return type_of(type)->element_bytes;
}

CALL(Get_count, (const MPI_Status *status, MPI_Datatype type, int *count), *count = how_many(bytes_in(status), type_of(type)->size))
CALL(Get_elements, (const MPI_Status *status, MPI_Datatype type, int *count), *count = how_many(bytes_in(status), element_bytes(type)))
CALL(Get_elements_x, (const MPI_Status *status, MPI_Datatype type, MPI_Count *count), *count = how_many(bytes_in(status), element_bytes(type)))
CALL(Status_set_elements, (MPI_Status *status, MPI_Datatype type, int count), set_status(status, status->MPI_SOURCE, status->MPI_TAG, count * element_bytes(type)))
CALL(Test_cancelled, (const MPI_Status *status, int *is), *is = CANCELLED(status) & 1)

/* A request is a send or a receive. A queued message is a send that owns a packed copy of its data. */
struct request {
	bool receives;
	void *buffer;
	MPI_Aint count;
	MPI_Datatype type;
	int rank, tag;
	MPI_Comm comm;
	bool persistent, synchronous, freed;
	enum { INACTIVE, WAITING, DONE } state;
	MPI_Status status;
	struct request *next, *sender; /* a message has a sender if that waits for it to be received */
};
static struct request *queued, *waiting; /* the oldest first */

/* Returns the link to the first in a list that matches, or else the list's end. */
static struct request **match(struct request **link, int tag, MPI_Comm comm) {
	while (*link && ((*link)->comm != comm || ((*link)->tag != tag && (*link)->tag != MPI_ANY_TAG && tag != MPI_ANY_TAG))) link = &(*link)->next;
	return link;
}

static void append(struct request **link, struct request *r) {
	while (*link) link = &(*link)->next;
	*link = r, r->next = NULL;
}

static struct request *take(struct request **link) {
	struct request *r = *link;
	if (r) *link = r->next;
	return r;
}

static void free_request(struct request *r) { MPI_Type_free(&r->type), free(r); }

static void complete(struct request *r) {
	r->state = DONE;
	if (r->freed) free_request(r);
}

static void deliver(struct request *message, struct request *receive) {
	if (message->count > receive->count * type_of(receive->type)->size) stop("a message of %ld bytes is longer than the buffer that receives it", message->count);
	unpack(message->buffer, message->count, receive->buffer, receive->type);
	set_status(&receive->status, 0, message->tag, message->count);
	if (message->sender) complete(message->sender);
	free(message->buffer), free(message), complete(receive);
}

static void start(struct request *r) {
	r->state = DONE;
	set_status(&r->status, MPI_PROC_NULL, MPI_ANY_TAG, 0);
	if (r->rank == MPI_PROC_NULL) return;
	if (!r->receives || r->rank != MPI_ANY_SOURCE) check_rank(r->rank);
	struct request *other = take(match(r->receives ? &queued : &waiting, r->tag, r->comm));
	if (r->receives) {
		r->state = WAITING;
		return other ? deliver(other, r) : append(&waiting, r);
	}
	struct request *message = duplicate(r, sizeof *r);
	message->count *= type_of(r->type)->size;
	pack(r->buffer, r->type, message->buffer = allocate(message->count), message->count);
	if (r->synchronous) r->state = WAITING, message->sender = r;
	other ? deliver(message, other) : append(&queued, message);
}

static void post(MPI_Request *handle, struct request made) {
	struct request *r = duplicate(&made, sizeof made);
	keep_type(r->type);
	ADD(handle, REQUEST, r);
	if (!r->persistent) start(r);
}

int finished_request(MPI_Request *handle, const MPI_Status *status) {
	post(handle, (struct request){.type = MPI_BYTE, .rank = MPI_PROC_NULL});
	if (status) ((struct request *)FIND(REQUEST, *handle))->status = *status;
	return MPI_SUCCESS;
}

#define MESSAGE int count, MPI_Datatype type, int rank, int tag, MPI_Comm comm
#define POST(receives, persistent, synchronous) post(request, (struct request){receives, (void *)buffer, count, type, rank, tag, comm, persistent, synchronous})
#define SEND(Send, send, synchronous) \
	CALL(I##send, (const void *buffer, MESSAGE, MPI_Request *request), POST(false, false, synchronous)) \
	CALL(Send##_init, (const void *buffer, MESSAGE, MPI_Request *request), POST(false, true, synchronous)) \
	CALL(Send, (const void *buffer, MESSAGE), MPI_Request sent, *request = &sent; POST(false, false, synchronous); MPI_Wait(request, MPI_STATUS_IGNORE))
SEND(Send, send, false)
SEND(Bsend, bsend, false)
SEND(Rsend, rsend, false)
SEND(Ssend, ssend, true)

CALL(Irecv, (void *buffer, MESSAGE, MPI_Request *request), POST(true, false, false))
CALL(Recv_init, (void *buffer, MESSAGE, MPI_Request *request), POST(true, true, false))
CALL(Recv, (void *buffer, MESSAGE, MPI_Status *status), MPI_Request received, *request = &received; POST(true, false, false); MPI_Wait(request, status))
CALL(Sendrecv, (const void *from, int n, MPI_Datatype from_type, int to_rank, int to_tag, void *buffer, MESSAGE, MPI_Status *status),
	MPI_Send(from, n, from_type, to_rank, to_tag, comm), MPI_Recv(buffer, count, type, rank, tag, comm, status))
CALL(Sendrecv_replace, (void *buffer, int count, MPI_Datatype type, int to_rank, int to_tag, int rank, int tag, MPI_Comm comm, MPI_Status *status),
	MPI_Sendrecv(buffer, count, type, to_rank, to_tag, buffer, count, type, rank, tag, comm, status))
CALL(Start, (MPI_Request *request), start(FIND(REQUEST, *request)))
CALL(Startall, (int n, MPI_Request requests[]), for (int i = 0; i < n; i++) MPI_Start(&requests[i]))

static void *attached;
static int attached_bytes;
CALL(Buffer_attach, (void *buffer, int bytes), attached = buffer, attached_bytes = bytes)
CALL(Buffer_detach, (void *buffer, int *bytes), *(void **)buffer = attached, *bytes = attached_bytes)

static void expect(bool done) {
	if (!done) stop("the program waits for a message that nobody has sent, or that nobody receives, and a job has only one rank: set the model up for one process");
}

CALL(Iprobe, (int rank, int tag, MPI_Comm comm, int *found, MPI_Status *status),
	if (rank == MPI_PROC_NULL) return *found = true, set_status(status, rank, MPI_ANY_TAG, 0), MPI_SUCCESS;
	if (rank != MPI_ANY_SOURCE) check_rank(rank);
	struct request *message = *match(&queued, tag, comm);
	if ((*found = message != NULL)) set_status(status, 0, message->tag, message->count))
CALL(Probe, (int rank, int tag, MPI_Comm comm, MPI_Status *status), int found; MPI_Iprobe(rank, tag, comm, &found, status); expect(found))

/* mpi4py receives every Python object in this way. */
CALL(Improbe, (int rank, int tag, MPI_Comm comm, int *found, MPI_Message *message, MPI_Status *status),
	MPI_Iprobe(rank, tag, comm, found, status);
	*message = rank == MPI_PROC_NULL ? MPI_MESSAGE_NO_PROC : MPI_MESSAGE_NULL;
	if (*found && rank != MPI_PROC_NULL) ADD(message, MATCHED_MESSAGE, take(match(&queued, tag, comm))))
CALL(Mprobe, (int rank, int tag, MPI_Comm comm, MPI_Message *message, MPI_Status *status), int found; MPI_Improbe(rank, tag, comm, &found, message, status); expect(found))
CALL(Mrecv, (void *buffer, int count, MPI_Datatype type, MPI_Message *message, MPI_Status *status),
	struct request receive = {true, buffer, count, type, MPI_PROC_NULL};
	*message == MPI_MESSAGE_NO_PROC ? start(&receive) : deliver(REMOVE(MATCHED_MESSAGE, *message), &receive);
	*message = MPI_MESSAGE_NULL;
	if (status != MPI_STATUS_IGNORE) *status = receive.status)

static int state_of(MPI_Request request) { return request == MPI_REQUEST_NULL ? INACTIVE : ((struct request *)FIND(REQUEST, request))->state; }
static MPI_Status *nth(MPI_Status statuses[], int i) { return statuses == MPI_STATUSES_IGNORE ? MPI_STATUS_IGNORE : &statuses[i]; }

CALL(Request_free, (MPI_Request *request),
	struct request *r = REMOVE(REQUEST, *request);
	*request = MPI_REQUEST_NULL, r->freed = true;
	if (r->state != WAITING) free_request(r))
CALL(Cancel, (MPI_Request *request),
	struct request *r = FIND(REQUEST, *request), **link = &waiting;
	if (r->synchronous && r->state == WAITING) lacks("MPI_Cancel for a synchronous send");
	while (*link && *link != r) link = &(*link)->next;
	if (take(link)) r->state = DONE, CANCELLED(&r->status) |= 1)
CALL(Request_get_status, (MPI_Request request, int *done, MPI_Status *status),
	*done = state_of(request) != WAITING;
	if (state_of(request) == INACTIVE) set_status(status, MPI_ANY_SOURCE, MPI_ANY_TAG, 0);
	if (state_of(request) == DONE && status != MPI_STATUS_IGNORE) *status = ((struct request *)FIND(REQUEST, request))->status)
CALL(Test, (MPI_Request *request, int *done, MPI_Status *status),
	MPI_Request_get_status(*request, done, status);
	if (state_of(*request) != DONE) return MPI_SUCCESS;
	struct request *r = FIND(REQUEST, *request);
	r->state = INACTIVE;
	if (!r->persistent) MPI_Request_free(request))
CALL(Testall, (int n, MPI_Request requests[], int *done, MPI_Status statuses[]),
	*done = true;
	for (int i = 0; i < n; i++) *done &= state_of(requests[i]) != WAITING;
	for (int i = 0; i < n && *done; i++) MPI_Test(&requests[i], done, nth(statuses, i)))
CALL(Testany, (int n, MPI_Request requests[], int *index, int *done, MPI_Status *status),
	*done = true, *index = MPI_UNDEFINED;
	for (int i = 0; i < n; i++) {
		if (state_of(requests[i]) == DONE) return *index = i, MPI_Test(&requests[i], done, status);
		*done &= state_of(requests[i]) == INACTIVE;
	}
	if (*done) set_status(status, MPI_ANY_SOURCE, MPI_ANY_TAG, 0))
CALL(Testsome, (int n, MPI_Request requests[], int *count, int indexes[], MPI_Status statuses[]),
	bool any_active = false;
	*count = 0;
	for (int i = 0; i < n; i++) {
		any_active |= state_of(requests[i]) != INACTIVE;
		if (state_of(requests[i]) == DONE) indexes[*count] = i, MPI_Wait(&requests[i], nth(statuses, (*count)++));
	}
	if (!any_active) *count = MPI_UNDEFINED)
CALL(Wait, (MPI_Request *request, MPI_Status *status), int done; MPI_Test(request, &done, status); expect(done))
CALL(Waitall, (int n, MPI_Request requests[], MPI_Status statuses[]), int done; MPI_Testall(n, requests, &done, statuses); expect(done))
CALL(Waitany, (int n, MPI_Request requests[], int *index, MPI_Status *status), int done; MPI_Testany(n, requests, index, &done, status); expect(done))
CALL(Waitsome, (int n, MPI_Request requests[], int *count, int indexes[], MPI_Status statuses[]), MPI_Testsome(n, requests, count, indexes, statuses); expect(*count != 0))

/* A collective call is a copy at most. COLLECTIVE also defines the form that does not block. */
#define BARE(...) __VA_ARGS__
#define COLLECTIVE(Name, name, parameters, ...) \
	CALL(Name, (BARE parameters MPI_Comm comm), __VA_ARGS__) \
	CALL(I##name, (BARE parameters MPI_Comm comm, MPI_Request *request), __VA_ARGS__; finished_request(request, NULL))
#define FROM const void *from, int n, MPI_Datatype type
#define FROM_EACH const void *from, const int n[], const int from_at[], MPI_Datatype type
#define TO void *to, int room, MPI_Datatype to_type
#define TO_EACH void *to, const int room[], const int at[], MPI_Datatype to_type
#define REDUCTION const void *from, void *to, int n, MPI_Datatype type, MPI_Op op
#define COPY transfer(from, n, type, to, room, to_type)
#define REDUCE transfer(from, n, type, to, n, type)
/* With MPI_IN_PLACE, the arguments that describe that buffer may be anything. */
#define UNLESS_IN_PLACE if (from != MPI_IN_PLACE && to != MPI_IN_PLACE)

static char *element(const void *array, int index, MPI_Datatype type) { return (char *)array + (index ? index * extent_of(type_of(type)) : 0); }

COLLECTIVE(Barrier, barrier, (), )
COLLECTIVE(Bcast, bcast, (TO, int root,), check_rank(root))
COLLECTIVE(Reduce, reduce, (REDUCTION, int root,), check_rank(root); REDUCE)
COLLECTIVE(Allreduce, allreduce, (REDUCTION,), REDUCE)
COLLECTIVE(Scan, scan, (REDUCTION,), REDUCE)
COLLECTIVE(Exscan, exscan, (REDUCTION,), )
COLLECTIVE(Reduce_scatter_block, reduce_scatter_block, (REDUCTION,), REDUCE)
COLLECTIVE(Reduce_scatter, reduce_scatter, (const void *from, void *to, const int n[], MPI_Datatype type, MPI_Op op,), transfer(from, *n, type, to, *n, type))
COLLECTIVE(Gather, gather, (FROM, TO, int root,), check_rank(root); COPY)
COLLECTIVE(Scatter, scatter, (FROM, TO, int root,), check_rank(root); COPY)
COLLECTIVE(Allgather, allgather, (FROM, TO,), COPY)
COLLECTIVE(Alltoall, alltoall, (FROM, TO,), COPY)
COLLECTIVE(Gatherv, gatherv, (FROM, TO_EACH, int root,), check_rank(root); transfer(from, n, type, element(to, *at, to_type), *room, to_type))
COLLECTIVE(Allgatherv, allgatherv, (FROM, TO_EACH,), transfer(from, n, type, element(to, *at, to_type), *room, to_type))
COLLECTIVE(Scatterv, scatterv, (FROM_EACH, TO, int root,), check_rank(root); transfer(element(from, *from_at, type), *n, type, to, room, to_type))
COLLECTIVE(Alltoallv, alltoallv, (FROM_EACH, TO_EACH,), UNLESS_IN_PLACE transfer(element(from, *from_at, type), *n, type, element(to, *at, to_type), *room, to_type))
COLLECTIVE(Alltoallw, alltoallw, (const void *from, const int n[], const int from_at[], const MPI_Datatype type[], void *to, const int room[], const int at[], const MPI_Datatype to_type[],),
	UNLESS_IN_PLACE transfer((char *)from + *from_at, *n, *type, (char *)to + *at, *room, *to_type))
