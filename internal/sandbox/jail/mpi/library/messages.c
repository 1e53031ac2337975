/* Messages from one rank to another. Every send is buffered, so only a synchronous one waits for its receiver. */
#include "library.h"

static struct request *add_message(struct request *r, struct message m, bool copies_now) {
	if (m.rank == MPI_PROC_NULL) return r;
	if (m.way != RECEIVE || m.rank != MPI_ANY_SOURCE) check_peer(r->comm, m.rank);
	if (m.tag < 0 && (m.way != RECEIVE || m.tag != MPI_ANY_TAG)) stop("the program gave a message the tag %d", m.tag);
	if (m.way == RECEIVE) add_receive(r, m.data, m.rank, m.tag);
	else add_send(r, m.data, m.rank, m.tag | (m.way == SYNCHRONOUS_SEND ? SYNCHRONOUS_LABEL : 0), copies_now);
	return r;
}

static struct request *begin_message(MPI_Comm comm, struct message m) { return add_message(begin_request(communicator(comm)), m, false); }

static void add_persistent(MPI_Comm comm, struct message m, MPI_Request *handle) {
	struct request *r = begin_request(communicator(comm));
	keep_type(m.data.type), hand_over(r, handle);
	r->state = INACTIVE, r->persistent = duplicate(&m, sizeof m);
}

/* A send that is held back has been copied, and goes with the next system call. */
static void send_message(MPI_Comm comm, struct message m) {
	enum { MOST_HELD_BYTES = 64 << 10 };
	struct communicator *c = communicator(comm);
	bool is_held = m.way == BUFFERED_SEND && m.rank != MPI_PROC_NULL && may_hold_send(c, check_peer(c, m.rank)) &&
		(m.data.count == 0 || m.data.count * type_of(m.data.type)->size <= MOST_HELD_BYTES);
	struct request *r = add_message(begin_request(c), m, is_held);
	is_held ? let_go(r) : wait_and_free(r, MPI_STATUS_IGNORE);
}

#define MESSAGE int count, MPI_Datatype type, int rank, int tag, MPI_Comm comm
#define GIVEN(way) ((struct message){way, {(void *)buffer, count, type}, rank, tag})
#define SEND(Send, send, way) \
	CALL(Send, (const void *buffer, MESSAGE), send_message(comm, GIVEN(way))) \
	CALL(I##send, (const void *buffer, MESSAGE, MPI_Request *request), hand_over(begin_message(comm, GIVEN(way)), request)) \
	CALL(Send##_init, (const void *buffer, MESSAGE, MPI_Request *request), add_persistent(comm, GIVEN(way), request))
SEND(Send, send, BUFFERED_SEND)
SEND(Bsend, bsend, BUFFERED_SEND)
SEND(Rsend, rsend, BUFFERED_SEND)
SEND(Ssend, ssend, SYNCHRONOUS_SEND)

CALL(Recv, (void *buffer, MESSAGE, MPI_Status *status), wait_and_free(begin_message(comm, GIVEN(RECEIVE)), status))
CALL(Irecv, (void *buffer, MESSAGE, MPI_Request *request), hand_over(begin_message(comm, GIVEN(RECEIVE)), request))
CALL(Recv_init, (void *buffer, MESSAGE, MPI_Request *request), add_persistent(comm, GIVEN(RECEIVE), request))
CALL(Sendrecv, (const void *from, int n, MPI_Datatype from_type, int to_rank, int to_tag, void *buffer, MESSAGE, MPI_Status *status),
	struct request *r = begin_request(communicator(comm));
	add_message(r, (struct message){BUFFERED_SEND, {(void *)from, n, from_type}, to_rank, to_tag}, from == buffer);
	wait_and_free(add_message(r, GIVEN(RECEIVE), false), status))
CALL(Sendrecv_replace, (void *buffer, int count, MPI_Datatype type, int to_rank, int to_tag, int rank, int tag, MPI_Comm comm, MPI_Status *status),
	MPI_Sendrecv(buffer, count, type, to_rank, to_tag, buffer, count, type, rank, tag, comm, status))
CALL(Start, (MPI_Request *request),
	struct request *r = FIND(REQUEST, *request);
	if (r->state != INACTIVE) stop("MPI_Start was given a request that is active");
	r->state = WAITING, r->unfinished = 1;
	finish_one(add_message(r, *r->persistent, false)))
CALL(Startall, (int n, MPI_Request requests[]), EACH(n) MPI_Start(&requests[i]))

static void *attached;
static int attached_bytes;
CALL(Buffer_attach, (void *buffer, int bytes), attached = buffer, attached_bytes = bytes)
CALL(Buffer_detach, (void *buffer, int *bytes), flush_sends(); *(void **)buffer = attached, *bytes = attached_bytes)

static bool find_message(int rank, int tag, MPI_Comm comm, bool waits, MPI_Status *status) {
	if (rank == MPI_PROC_NULL) return set_status(status, rank, MPI_ANY_TAG, 0), true;
	if (rank != MPI_ANY_SOURCE) check_peer(communicator(comm), rank);
	return probe(communicator(comm), rank, tag, waits, status);
}

CALL(Probe, (int rank, int tag, MPI_Comm comm, MPI_Status *status), find_message(rank, tag, comm, true, status))
CALL(Iprobe, (int rank, int tag, MPI_Comm comm, int *found, MPI_Status *status), *found = find_message(rank, tag, comm, false, status))

/* A matched message has been received already. mpi4py gets every Python object in this way. */
struct matched { MPI_Status status; MPI_Count bytes; char packed[]; };

static bool match_message(int rank, int tag, MPI_Comm comm, bool waits, MPI_Message *handle, MPI_Status *status) {
	struct matched found = {0};
	*handle = rank == MPI_PROC_NULL ? MPI_MESSAGE_NO_PROC : MPI_MESSAGE_NULL;
	if (!find_message(rank, tag, comm, waits, &found.status)) return false;
	if (status != MPI_STATUS_IGNORE) *status = found.status;
	if (rank == MPI_PROC_NULL) return true;
	MPI_Get_elements_x(&found.status, MPI_BYTE, &found.bytes);
	struct matched *m = memcpy(allocate(sizeof found + found.bytes), &found, sizeof found);
	wait_and_free(begin_message(comm, (struct message){RECEIVE, {m->packed, m->bytes, MPI_BYTE}, m->status.MPI_SOURCE, m->status.MPI_TAG}), MPI_STATUS_IGNORE);
	ADD(handle, MATCHED_MESSAGE, m);
	return true;
}

CALL(Mprobe, (int rank, int tag, MPI_Comm comm, MPI_Message *message, MPI_Status *status), match_message(rank, tag, comm, true, message, status))
CALL(Improbe, (int rank, int tag, MPI_Comm comm, int *found, MPI_Message *message, MPI_Status *status), *found = match_message(rank, tag, comm, false, message, status))

int MPI_Mrecv(void *buffer, int count, MPI_Datatype type, MPI_Message *message, MPI_Status *status) {
	struct matched *m = *message == MPI_MESSAGE_NO_PROC ? NULL : REMOVE(MATCHED_MESSAGE, *message);
	*message = MPI_MESSAGE_NULL;
	if (!m) return set_status(status, MPI_PROC_NULL, MPI_ANY_TAG, 0), MPI_SUCCESS;
	check_room(m->bytes, count * type_of(type)->size);
	unpack(m->packed, m->bytes, buffer, type);
	if (status != MPI_STATUS_IGNORE) *status = m->status;
	free(m);
	return MPI_SUCCESS;
}

CALL(Imrecv, (void *buffer, int count, MPI_Datatype type, MPI_Message *message, MPI_Request *request),
	MPI_Status status = {0};
	MPI_Mrecv(buffer, count, type, message, &status), finished_request(request, &status))
