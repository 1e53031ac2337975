/* Handles, the start and the end, errors, and info objects. */
#include "onerank.h"
#include <pthread.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

void *allocate(size_t bytes) {
	void *memory = calloc(1, bytes + 1);
	if (!memory) stop("there is no memory for %zu more bytes", bytes);
	return memory;
}

void *duplicate(const void *from, size_t bytes) { return memcpy(allocate(bytes), from, bytes); }
void put_text(char *to, int *length, const char *text) { *length = strlen(strcpy(to, text)); }

static struct slot { enum kind kind; void *object; } *slots;
static intptr_t slot_count, first_free_slot;

intptr_t add_object(enum kind kind, void *object) {
	while (first_free_slot < slot_count && slots[first_free_slot].kind) first_free_slot++;
	if (first_free_slot == slot_count) {
		if (FIRST_HANDLE + ++slot_count > END_OF_HANDLES || !(slots = realloc(slots, slot_count * sizeof *slots)))
			stop("the program has %ld objects of MPI that it has not freed", slot_count);
	}
	slots[first_free_slot] = (struct slot){kind, object};
	return FIRST_HANDLE + first_free_slot;
}

void *find_object(enum kind kind, intptr_t handle) {
	static const char names[][16] = {"", "communicator", "group", "datatype", "operation", "request", "info", "key", "file", "window", "error handler", "message"};
	if (handle < FIRST_HANDLE || handle >= FIRST_HANDLE + slot_count || slots[handle - FIRST_HANDLE].kind != kind)
		stop("the program gave a %s that is null, freed or unknown", names[kind]);
	return slots[handle - FIRST_HANDLE].object;
}

void *remove_object(enum kind kind, intptr_t handle) {
	void *object = find_object(kind, handle);
	slots[handle - FIRST_HANDLE].kind = 0;
	if (handle - FIRST_HANDLE < first_free_slot) first_free_slot = handle - FIRST_HANDLE;
	return object;
}

static int started, ended, thread_level;
static pthread_t main_thread;

/* mpirun fails a program that exits between MPI_Init and MPI_Finalize, even with the status 0, as after Fortran's STOP.
 * This runs after the destructors of the program, and of each library that uses MPI, since those may call MPI_Finalize. */
__attribute__((destructor)) static void check_as_launcher(void) {
	if (!started || ended || has_stopped || !getenv("TWINSTEP_MPI_LAUNCHER")) return;
	fflush(NULL);
	dprintf(2, "twinstep's MPI: the program exited without calling MPI_Finalize, which mpirun takes for a failure\n");
	_exit(1);
}

/* _exit runs no destructor, so the jail is told too. Linux knows no such operation, and refuses it. */
static void forbid_exit(long forbidden) {
	enum { FORBID_EXIT = 0x74774d50 };
	if (getenv("TWINSTEP_MPI_LAUNCHER")) prctl(FORBID_EXIT, forbidden, 0L, 0L, 0L);
}

/* Nothing here takes a lock, so threads may call it only one at a time. */
CALL(Init_thread, (int *argc, char ***argv, int wanted, int *given),
	started = true;
	forbid_exit(true);
	main_thread = pthread_self();
	*given = thread_level = wanted < MPI_THREAD_SERIALIZED ? wanted : MPI_THREAD_SERIALIZED)
CALL(Init, (int *argc, char ***argv), MPI_Init_thread(argc, argv, MPI_THREAD_SINGLE, &thread_level))
CALL(Initialized, (int *is), *is = started)
CALL(Query_thread, (int *level), *level = thread_level)
CALL(Is_thread_main, (int *is), *is = pthread_self() == main_thread)
CALL(Finalize, (void), delete_attributes(MPI_COMM_SELF); delete_attributes(MPI_COMM_WORLD); ended = true; forbid_exit(false))
CALL(Finalized, (int *is), *is = ended)
CALL(Abort, (MPI_Comm comm, int status), dprintf(2, "MPI_Abort was called with the code %d\n", status); has_stopped = true; exit(status))
CALL(Pcontrol, (int level, ...), )
CALL(Get_version, (int *version, int *subversion), *version = MPI_VERSION; *subversion = MPI_SUBVERSION)
CALL(Get_library_version, (char *version, int *length), put_text(version, length, "twinstep's MPI for one rank"))
CALL(Get_processor_name, (char *name, int *length), gethostname(name, MPI_MAX_PROCESSOR_NAME); *length = strlen(name))
CALL(Alloc_mem, (MPI_Aint bytes, MPI_Info info, void *address), *(void **)address = allocate(bytes))
CALL(Free_mem, (void *address), free(address))

double MPI_Wtick(void) { return 1e-9; }

double MPI_Wtime(void) {
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now);
	return now.tv_sec + now.tv_nsec * MPI_Wtick();
}

/* A reduction over one rank is a copy, so the program's operations are never called. */
CALL(Op_create, (MPI_User_function *function, int commutes, MPI_Op *op), ADD(op, OPERATION, NULL))
CALL(Op_free, (MPI_Op *op), REMOVE(OPERATION, *op); *op = MPI_OP_NULL)

/* An error ends the program, whatever its handler. So handlers are only kept, to be given back. */
CALL(Comm_create_errhandler, (MPI_Comm_errhandler_function *function, MPI_Errhandler *handler), ADD(handler, ERROR_HANDLER, NULL))
CALL(Errhandler_free, (MPI_Errhandler *handler), *handler = MPI_ERRHANDLER_NULL)
CALL(Error_class, (int code, int *class), *class = code)

static const char *error_text(int code) {
	switch (code) {
	case MPI_SUCCESS: return "no error";
	case MPI_ERR_NO_SUCH_FILE: return "no such file or directory";
	case MPI_ERR_FILE_EXISTS: return "the file exists";
	case MPI_ERR_ACCESS: return "permission denied";
	case MPI_ERR_IO: return "an error in reading or writing a file";
	}
	return "an error of MPI";
}
CALL(Error_string, (int code, char *text, int *length), put_text(text, length, error_text(code)))

/* An info object is a list, which begins with an empty entry. */
struct entry { struct entry *next; char *key, *value; };

static struct entry *entries(MPI_Info info) {
	static struct entry environment;
	return info == MPI_INFO_ENV ? &environment : FIND(INFO, info);
}

/* Returns the link to the entry with this key, or else the list's end. */
static struct entry **link_to(MPI_Info info, const char *key) {
	struct entry **link = &entries(info)->next;
	while (*link && strcmp((*link)->key, key)) link = &(*link)->next;
	return link;
}

static void free_entry(struct entry **link) {
	struct entry *e = *link;
	*link = e->next;
	free(e->key), free(e->value), free(e);
}

CALL(Info_create, (MPI_Info *info), ADD(info, INFO, allocate(sizeof(struct entry))))
CALL(Info_set, (MPI_Info info, const char *key, const char *value),
	struct entry **link = link_to(info, key);
	if (!*link) (*link = allocate(sizeof **link))->key = duplicate(key, strlen(key));
	free((*link)->value);
	(*link)->value = duplicate(value, strlen(value)))
CALL(Info_get, (MPI_Info info, const char *key, int room, char *value, int *found),
	struct entry *e = *link_to(info, key);
	if ((*found = e != NULL)) snprintf(value, room + 1, "%s", e->value))
CALL(Info_get_valuelen, (MPI_Info info, const char *key, int *length, int *found),
	struct entry *e = *link_to(info, key);
	if ((*found = e != NULL)) *length = strlen(e->value))
CALL(Info_get_nkeys, (MPI_Info info, int *count),
	*count = 0;
	for (struct entry *e = entries(info)->next; e; e = e->next) ++*count)
CALL(Info_get_nthkey, (MPI_Info info, int n, char *key),
	struct entry *e = entries(info)->next;
	for (; e && n > 0; n--) e = e->next;
	if (!e) stop("MPI_Info_get_nthkey was asked for a key beyond the last");
	strcpy(key, e->key))
CALL(Info_delete, (MPI_Info info, const char *key),
	if (!*link_to(info, key)) stop("MPI_Info_delete was given the key %s, which is not set", key);
	free_entry(link_to(info, key)))
CALL(Info_dup, (MPI_Info info, MPI_Info *copy),
	MPI_Info_create(copy);
	for (struct entry *e = entries(info)->next; e; e = e->next) MPI_Info_set(*copy, e->key, e->value))
CALL(Info_free, (MPI_Info *info),
	for (struct entry *e = REMOVE(INFO, *info); e;) free_entry(&e);
	*info = MPI_INFO_NULL)
