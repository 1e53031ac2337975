/* Windows, their memory and their attributes. See windows.h. */
#include "windows.h"
#include <stdio.h>

static int window_count;

static void attach(struct window *w, void *start, MPI_Aint bytes) {
	if (bytes < 0) stop("the program gave a window %ld bytes", bytes);
	w->regions = duplicate(&(struct region){w->regions, (MPI_Aint)start, bytes}, sizeof(struct region));
}

static void add_window(const char *call, MPI_Comm comm, int flavor, void *base, MPI_Aint bytes, int unit, MPI_Win *handle) {
	if (intracommunicator(comm, call)->group.size > 1 && flavor == MPI_WIN_FLAVOR_SHARED)
		stop("the program called %s for several ranks, which share no memory in a job: turn off its use of shared memory", call);
	struct window *w = allocate(sizeof *w);
	w->base = base, w->bytes = bytes, w->unit = unit, w->flavor = flavor, w->handler = MPI_ERRORS_ARE_FATAL, w->exposure = MPI_REQUEST_NULL;
	if (flavor != MPI_WIN_FLAVOR_DYNAMIC) attach(w, base, bytes);
	MPI_Comm_split(comm, 0, 0, &w->comm);
	w->handles[own_rank(w)] = (intptr_t)ADD(handle, WINDOW, w);
	MPI_Allgather(MPI_IN_PLACE, 0, MPI_INT, w->handles, 1, MPI_INT, w->comm);
	if (window_count++ == 0) start_listening();
}

#define ALLOCATED(flavor) add_window(__func__, comm, flavor, *(void **)base = allocate(bytes), bytes, unit, win)
CALL(Win_create, (void *base, MPI_Aint bytes, int unit, MPI_Info hints, MPI_Comm comm, MPI_Win *win), add_window(__func__, comm, MPI_WIN_FLAVOR_CREATE, base, bytes, unit, win))
CALL(Win_create_dynamic, (MPI_Info hints, MPI_Comm comm, MPI_Win *win), add_window(__func__, comm, MPI_WIN_FLAVOR_DYNAMIC, MPI_BOTTOM, 0, 1, win))
CALL(Win_allocate, (MPI_Aint bytes, int unit, MPI_Info hints, MPI_Comm comm, void *base, MPI_Win *win), ALLOCATED(MPI_WIN_FLAVOR_ALLOCATE))
CALL(Win_allocate_shared, (MPI_Aint bytes, int unit, MPI_Info hints, MPI_Comm comm, void *base, MPI_Win *win), ALLOCATED(MPI_WIN_FLAVOR_SHARED))
CALL(Win_shared_query, (MPI_Win win, int rank, MPI_Aint *bytes, int *unit, void *base),
	struct window *w = window(win);
	if (window_size(w) > 1) lacks("MPI_Win_shared_query for several ranks");
	check_rank(1, rank == MPI_PROC_NULL ? 0 : rank);
	*bytes = w->bytes, *unit = w->unit, *(void **)base = w->base)

/* No rank leaves the barrier before all have had their replies, so no batch is on its way after that. */
int MPI_Win_free(MPI_Win *handle) {
	struct window *w = window(*handle);
	complete_accesses(w, EVERYBODY), MPI_Barrier(w->comm), MPI_Comm_free(&w->comm);
	if (--window_count == 0) stop_listening();
	if (w->flavor == MPI_WIN_FLAVOR_ALLOCATE || w->flavor == MPI_WIN_FLAVOR_SHARED) free(w->base);
	for (struct region *r; (r = w->regions); free(r)) w->regions = r->next;
	free(REMOVE(WINDOW, *handle)), *handle = MPI_WIN_NULL;
	return MPI_SUCCESS;
}

static struct window *dynamic_window(MPI_Win handle, const char *call) {
	if (window(handle)->flavor != MPI_WIN_FLAVOR_DYNAMIC) stop("the program gave %s a window that is not dynamic", call);
	return window(handle);
}

CALL(Win_attach, (MPI_Win win, void *base, MPI_Aint bytes), attach(dynamic_window(win, __func__), base, bytes))
CALL(Win_detach, (MPI_Win win, const void *base),
	struct region **link = &dynamic_window(win, __func__)->regions, *r;
	while ((r = *link) && r->start != (MPI_Aint)base) link = &r->next;
	if (!r) stop("the program gave MPI_Win_detach memory that is not attached");
	*link = r->next, free(r))

/* Only the predefined attributes exist. C gets the address of each but the base, and Fortran gets the values. */
static void *attribute_of(struct window *w, int key, MPI_Aint *value) {
	static int model = MPI_WIN_UNIFIED;
	switch (key) {
	case MPI_WIN_BASE: return *value = (MPI_Aint)w->base, w->base;
	case MPI_WIN_SIZE: return *value = w->bytes, &w->bytes;
	case MPI_WIN_DISP_UNIT: return *value = w->unit, &w->unit;
	case MPI_WIN_CREATE_FLAVOR: return *value = w->flavor, &w->flavor;
	case MPI_WIN_MODEL: return *value = model, &model;
	}
	stop("the program gave MPI_Win_get_attr a key that is not one of a window");
}

CALL(Win_get_attr, (MPI_Win win, int key, void *value, int *found), *(void **)value = attribute_of(window(win), key, &(MPI_Aint){0}), *found = true)

#ifdef OPEN_MPI
void twinstep_fortran_window_attribute(MPI_Win win, int key, MPI_Aint *value) { attribute_of(window(win), key, value); }
#else
/* MPICH's Fortran binding calls this. Its keys are one more than C's. */
int MPII_Win_get_attr(MPI_Win win, int key, void *value, int *found, int value_type) { return attribute_of(window(win), key - 1, value), *found = true, MPI_SUCCESS; }
#endif

CALL(Win_get_group, (MPI_Win win, MPI_Group *group), MPI_Comm_group(window(win)->comm, group))
CALL(Win_set_name, (MPI_Win win, const char *name), snprintf(window(win)->name, MPI_MAX_OBJECT_NAME, "%s", name))
CALL(Win_get_name, (MPI_Win win, char *name, int *length), put_text(name, length, window(win)->name))
CALL(Win_set_info, (MPI_Win win, MPI_Info hints), )
CALL(Win_get_info, (MPI_Win win, MPI_Info *hints), MPI_Info_create(hints))
CALL(Win_create_errhandler, (MPI_Win_errhandler_function *function, MPI_Errhandler *handler), ADD(handler, ERROR_HANDLER, NULL))
CALL(Win_set_errhandler, (MPI_Win win, MPI_Errhandler handler), window(win)->handler = handler)
CALL(Win_get_errhandler, (MPI_Win win, MPI_Errhandler *handler), *handler = window(win)->handler)
