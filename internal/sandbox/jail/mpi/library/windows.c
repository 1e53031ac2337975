/* Windows of one rank. Models use them mostly to share one copy of an array among the ranks of a node. */
#include "library.h"

struct window { char *base; MPI_Aint bytes; int unit; bool is_ours; };

static char *in_window(MPI_Win win, int rank, MPI_Aint displacement) {
	struct window *w = FIND(WINDOW, win);
	check_rank(1, rank);
	return w->base + displacement * w->unit;
}

static void add_window(const char *call, MPI_Comm comm, struct window w, MPI_Win *win) {
	if (communicator(comm)->group.size > 1) stop("the program called %s for several ranks, which share no memory in a job: turn off its one-sided communication", call);
	ADD(win, WINDOW, duplicate(&w, sizeof w));
}

#define ALLOCATED add_window(__func__, comm, (struct window){*(void **)base = allocate(bytes), bytes, unit, true}, win)
CALL(Win_create, (void *base, MPI_Aint bytes, int unit, MPI_Info hints, MPI_Comm comm, MPI_Win *win), add_window(__func__, comm, (struct window){base, bytes, unit}, win))
CALL(Win_allocate, (MPI_Aint bytes, int unit, MPI_Info hints, MPI_Comm comm, void *base, MPI_Win *win), ALLOCATED)
CALL(Win_allocate_shared, (MPI_Aint bytes, int unit, MPI_Info hints, MPI_Comm comm, void *base, MPI_Win *win), ALLOCATED)
CALL(Win_shared_query, (MPI_Win win, int rank, MPI_Aint *bytes, int *unit, void *base),
	struct window *w = FIND(WINDOW, win);
	*bytes = w->bytes, *unit = w->unit, *(void **)base = in_window(win, rank == MPI_PROC_NULL ? 0 : rank, 0))
CALL(Win_free, (MPI_Win *win),
	struct window *w = REMOVE(WINDOW, *win);
	if (w->is_ours) free(w->base);
	free(w), *win = MPI_WIN_NULL)
CALL(Put, (const void *from, int n, MPI_Datatype type, int rank, MPI_Aint at, int room, MPI_Datatype to_type, MPI_Win win),
	if (rank != MPI_PROC_NULL) copy_data(from, n, type, in_window(win, rank, at), room, to_type))
CALL(Get, (void *to, int room, MPI_Datatype to_type, int rank, MPI_Aint at, int n, MPI_Datatype type, MPI_Win win),
	if (rank != MPI_PROC_NULL) copy_data(in_window(win, rank, at), n, type, to, room, to_type))
CALL(Win_fence, (int assertions, MPI_Win win), )
CALL(Win_lock, (int type, int rank, int assertions, MPI_Win win), )
CALL(Win_unlock, (int rank, MPI_Win win), )
CALL(Win_lock_all, (int assertions, MPI_Win win), )
CALL(Win_unlock_all, (MPI_Win win), )
CALL(Win_flush, (int rank, MPI_Win win), )
CALL(Win_flush_all, (MPI_Win win), )
CALL(Win_sync, (MPI_Win win), )
CALL(Win_set_errhandler, (MPI_Win win, MPI_Errhandler handler), )
