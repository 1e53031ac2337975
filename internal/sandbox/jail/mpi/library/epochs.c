/* The calls that say when a window may be accessed, and complete the accesses. Those that may wait for another rank do wait, so
 * a lock is held when MPI_Win_lock returns. Assertions only allow short cuts, and so all are ignored but that on a lock. */
#include "windows.h"

CALL(Win_fence, (int assertions, MPI_Win win), complete_accesses(window(win), EVERYBODY), MPI_Barrier(window(win)->comm))

static void flush(MPI_Win win, int rank) {
	if (rank != MPI_PROC_NULL) complete_accesses(window(win), check_rank(window_size(window(win)), rank));
}

CALL(Win_flush, (int rank, MPI_Win win), flush(win, rank))
CALL(Win_flush_local, (int rank, MPI_Win win), flush(win, rank))
CALL(Win_flush_all, (MPI_Win win), complete_accesses(window(win), EVERYBODY))
CALL(Win_flush_local_all, (MPI_Win win), complete_accesses(window(win), EVERYBODY))
CALL(Win_sync, (MPI_Win win), window(win), serve_now_and_then())

static void lock(struct window *w, int rank, enum lock kind, int assertions) {
	struct target *t = &w->targets[check_rank(window_size(w), rank)];
	if (t->lock) stop("the program locked rank %d of a window, whose lock it already has", rank);
	t->lock = assertions & MPI_MODE_NOCHECK ? UNCHECKED : kind;
	bool is_granted = t->lock == UNCHECKED;
	for (int refusals = 0; !is_granted; refusals++) {
		if (refusals > 0) serve_now();
		ask_for_lock(w, rank, kind, refusals, &is_granted), complete_accesses(w, rank);
	}
}

static void begin_to_unlock(struct window *w, int rank) {
	struct target *t = &w->targets[check_rank(window_size(w), rank)];
	if (!t->lock) stop("the program unlocked rank %d of a window, whose lock it does not have", rank);
	if (t->lock != UNCHECKED) give_back_lock(w, rank, t->lock);
	t->lock = UNLOCKED;
}

CALL(Win_lock, (int kind, int rank, int assertions, MPI_Win win),
	if (kind != MPI_LOCK_SHARED && kind != MPI_LOCK_EXCLUSIVE) stop("the program gave MPI_Win_lock the type %d", kind);
	if (rank != MPI_PROC_NULL) lock(window(win), rank, kind == MPI_LOCK_SHARED ? SHARED : EXCLUSIVE, assertions))
CALL(Win_unlock, (int rank, MPI_Win win), if (rank != MPI_PROC_NULL) begin_to_unlock(window(win), rank), flush(win, rank))
CALL(Win_lock_all, (int assertions, MPI_Win win), EACH(window_size(window(win))) lock(window(win), i, SHARED, assertions))
CALL(Win_unlock_all, (MPI_Win win), EACH(window_size(window(win))) begin_to_unlock(window(win), i); MPI_Win_flush_all(win))

/* Begins to send an empty message to each rank of a group, or to receive one from each. */
static struct request *signal_group(struct window *w, const struct group *g, bool sends, uint64_t label) {
	struct request *r = begin_request(communicator(w->comm));
	EACH(g->size) {
		int rank = rank_in(&r->comm->group, g->members[i]);
		if (rank == MPI_UNDEFINED) stop("the program gave a window a group with a rank that is not in it");
		sends ? add_send(r, (struct data){0}, rank, label, false) : add_receive(r, (struct data){0}, rank, label);
	}
	return r;
}

CALL(Win_post, (MPI_Group group, int assertions, MPI_Win win),
	struct window *w = window(win);
	if (w->exposure != MPI_REQUEST_NULL) stop("the program called MPI_Win_post again before MPI_Win_wait");
	wait_and_free(signal_group(w, group_of(group), true, POSTED_LABEL), MPI_STATUS_IGNORE);
	hand_over(signal_group(w, group_of(group), false, COMPLETED_LABEL), &w->exposure))
CALL(Win_start, (MPI_Group group, int assertions, MPI_Win win),
	struct window *w = window(win);
	w->started = *group_of(group);
	wait_and_free(signal_group(w, &w->started, false, POSTED_LABEL), MPI_STATUS_IGNORE))
CALL(Win_complete, (MPI_Win win),
	struct window *w = window(win);
	complete_accesses(w, EVERYBODY);
	wait_and_free(signal_group(w, &w->started, true, COMPLETED_LABEL), MPI_STATUS_IGNORE), w->started.size = 0)
CALL(Win_wait, (MPI_Win win), MPI_Wait(&window(win)->exposure, MPI_STATUS_IGNORE))
CALL(Win_test, (MPI_Win win, int *done), MPI_Test(&window(win)->exposure, done, MPI_STATUS_IGNORE))
