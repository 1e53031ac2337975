/* Memory, and the handles of objects in C and in Fortran. */
#include "library.h"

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

/* Fortran numbers the predefined handles of each kind, in this order. */
#define CONVERT(Kind, ...) \
	static const MPI_##Kind numbered_##Kind[] = {__VA_ARGS__}; \
	MPI_##Kind MPI_##Kind##_f2c(MPI_Fint n) { return n >= 0 && n < COUNT(numbered_##Kind) ? numbered_##Kind[n] : (MPI_##Kind)(intptr_t)n; } \
	MPI_Fint MPI_##Kind##_c2f(MPI_##Kind handle) { \
		EACH(COUNT(numbered_##Kind)) if (numbered_##Kind[i] == handle) return i; \
		return (intptr_t)handle; \
	}

CONVERT(File, MPI_FILE_NULL) /* MPICH's other handles are the same in both languages */
#ifdef OPEN_MPI
CONVERT(Comm, MPI_COMM_WORLD, MPI_COMM_SELF, MPI_COMM_NULL)
CONVERT(Group, MPI_GROUP_NULL, MPI_GROUP_EMPTY)
CONVERT(Info, MPI_INFO_NULL, MPI_INFO_ENV)
CONVERT(Errhandler, MPI_ERRHANDLER_NULL, MPI_ERRORS_ARE_FATAL, MPI_ERRORS_RETURN)
CONVERT(Request, MPI_REQUEST_NULL)
CONVERT(Win, MPI_WIN_NULL)
CONVERT(Op, MPI_OP_NULL, MPI_MAX, MPI_MIN, MPI_SUM, MPI_PROD, MPI_LAND, MPI_BAND, MPI_LOR, MPI_BOR, MPI_LXOR, MPI_BXOR, MPI_MAXLOC, MPI_MINLOC, MPI_REPLACE, MPI_NO_OP)
CONVERT(Message, MPI_MESSAGE_NULL, MPI_MESSAGE_NO_PROC)
#else
/* These are macros in MPICH 4.0, and functions later. */
#define SAME(Kind) \
	int (MPI_##Kind##_f2c)(MPI_Fint n) { return n; } \
	MPI_Fint (MPI_##Kind##_c2f)(int handle) { return handle; }
SAME(Comm) SAME(Group) SAME(Info) SAME(Errhandler) SAME(Request) SAME(Win) SAME(Op) SAME(Message) SAME(Type)
#endif

CALL(Status_c2f, (const MPI_Status *status, MPI_Fint *in_fortran), memcpy(in_fortran, status, sizeof *status))
CALL(Status_f2c, (const MPI_Fint *in_fortran, MPI_Status *status), memcpy(status, in_fortran, sizeof *status))
