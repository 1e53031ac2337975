/* Requests, and the ways to wait for them. */
#include "library.h"

struct request *begin_request(struct communicator *c) {
	struct request *r = duplicate(&(struct request){c, WAITING, .unfinished = 1}, sizeof *r);
	c->users++;
	set_status(&r->status, MPI_PROC_NULL, MPI_ANY_TAG, 0);
	return r;
}

static void free_request(struct request *r) {
	if (r->persistent) MPI_Type_free(&r->persistent->data.type);
	release_communicator(r->comm), free(r->persistent), free(r);
}

void finish_one(struct request *r) {
	if (--r->unfinished > 0) return;
	if (r->finish) r->finish(r->work);
	free(r->work), r->work = NULL, r->state = DONE;
	if (r->freed) free_request(r);
}

void hand_over(struct request *r, MPI_Request *handle) { finish_one(r), ADD(handle, REQUEST, r); }

void let_go(struct request *r) { r->freed = true, finish_one(r); }

void wait_and_free(struct request *r, MPI_Status *status) {
	MPI_Request handle;
	hand_over(r, &handle), MPI_Wait(&handle, status);
}

void finished_request(MPI_Request *handle, const MPI_Status *status) {
	struct request *r = begin_request(communicator(MPI_COMM_SELF));
	r->status = *status;
	hand_over(r, handle);
}

static struct request *request_of(MPI_Request handle) {
	static struct request none;
	return handle == MPI_REQUEST_NULL ? &none : FIND(REQUEST, handle);
}

static int count_in(int state, int n, const MPI_Request requests[]) {
	int count = 0;
	EACH(n) count += request_of(requests[i])->state == state;
	return count;
}

static bool is_enough(bool needs_all, int n, const MPI_Request requests[]) {
	return count_in(WAITING, n, requests) == 0 || (!needs_all && count_in(DONE, n, requests) > 0);
}

static void await(struct request *r, bool is_awaited) { (r->carrier ?: r)->awaited = is_awaited; }

static void exchange_for(enum until until, int n, const MPI_Request requests[]) {
	EACH(n) await(request_of(requests[i]), true);
	exchange(until);
	EACH(n) await(request_of(requests[i]), false);
}

static void wait_for_all(int n, const MPI_Request requests[]) {
	while (!is_enough(true, n, requests)) exchange_for(ALL_FINISHED, n, requests);
	offer_sends();
}

/* The kernel waits for a receive, but it may be a send that finishes first. */
static void wait_for_one(int n, const MPI_Request requests[]) {
	offer_sends();
	if (!is_enough(false, n, requests)) flush_sends();
	while (!is_enough(false, n, requests)) exchange_for(ONE_FINISHED, n, requests);
}

static bool test(bool needs_all, int n, const MPI_Request requests[]) {
	offer_sends();
	if (!is_enough(needs_all, n, requests)) exchange_for(STANDSTILL, n, requests);
	return is_enough(needs_all, n, requests);
}

static void get_status(MPI_Request request, MPI_Status *status) {
	if (request_of(request)->state == INACTIVE) set_status(status, MPI_ANY_SOURCE, MPI_ANY_TAG, 0);
	else if (status != MPI_STATUS_IGNORE) *status = request_of(request)->status;
}

/* The collect functions end the requests that are done. */
static void collect(MPI_Request *request, MPI_Status *status) {
	struct request *r = request_of(*request);
	get_status(*request, status);
	if (r->state == DONE && !r->persistent) MPI_Request_free(request);
	else r->state = INACTIVE;
}

static MPI_Status *nth(MPI_Status statuses[], int i) { return statuses == MPI_STATUSES_IGNORE ? MPI_STATUS_IGNORE : &statuses[i]; }

static void collect_all(int n, MPI_Request requests[], MPI_Status statuses[]) {
	EACH(n) collect(&requests[i], nth(statuses, i));
}

static int collect_first(int n, MPI_Request requests[], MPI_Status *status) {
	EACH(n) if (request_of(requests[i])->state == DONE) return collect(&requests[i], status), i;
	get_status(MPI_REQUEST_NULL, status);
	return MPI_UNDEFINED;
}

static int collect_some(int n, MPI_Request requests[], int indexes[], MPI_Status statuses[]) {
	if (count_in(INACTIVE, n, requests) == n) return MPI_UNDEFINED;
	int count = 0;
	EACH(n) if (request_of(requests[i])->state == DONE) indexes[count] = i, collect(&requests[i], nth(statuses, count++));
	return count;
}

CALL(Wait, (MPI_Request *request, MPI_Status *status), wait_for_all(1, request); collect(request, status))
CALL(Waitall, (int n, MPI_Request requests[], MPI_Status statuses[]), wait_for_all(n, requests); collect_all(n, requests, statuses))
CALL(Waitany, (int n, MPI_Request requests[], int *index, MPI_Status *status), wait_for_one(n, requests); *index = collect_first(n, requests, status))
CALL(Waitsome, (int n, MPI_Request requests[], int *count, int indexes[], MPI_Status statuses[]),
	wait_for_one(n, requests);
	*count = collect_some(n, requests, indexes, statuses))
CALL(Test, (MPI_Request *request, int *done, MPI_Status *status), if ((*done = test(true, 1, request))) collect(request, status))
CALL(Testall, (int n, MPI_Request requests[], int *done, MPI_Status statuses[]), if ((*done = test(true, n, requests))) collect_all(n, requests, statuses))
CALL(Testany, (int n, MPI_Request requests[], int *index, int *done, MPI_Status *status),
	*done = test(false, n, requests);
	*index = *done ? collect_first(n, requests, status) : MPI_UNDEFINED)
CALL(Testsome, (int n, MPI_Request requests[], int *count, int indexes[], MPI_Status statuses[]),
	test(false, n, requests);
	*count = collect_some(n, requests, indexes, statuses))
CALL(Request_get_status, (MPI_Request request, int *done, MPI_Status *status), if ((*done = test(true, 1, &request))) get_status(request, status))
CALL(Cancel, (MPI_Request *request),
	struct request *r = FIND(REQUEST, *request);
	if (cancel_receive(r)) set_cancelled(&r->status))
CALL(Request_free, (MPI_Request *request),
	struct request *r = REMOVE(REQUEST, *request);
	*request = MPI_REQUEST_NULL, r->freed = true;
	r->state == WAITING ? flush_sends() : free_request(r))
