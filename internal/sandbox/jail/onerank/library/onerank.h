/* MPI for a world of one rank. It is compiled twice, against the mpi.h of Open MPI and of MPICH,
 * and so has the binary interface of each. It starts no thread or process, and opens no socket.
 *
 * Every call does what the standard says, or ends the program with a message. Only calls on files
 * return errors, as they do by default in the real libraries. */
#define _GNU_SOURCE
#define OMPI_OMIT_MPI1_COMPAT_DECLS 0
#include <mpi.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#pragma GCC visibility push(hidden)

#ifdef OPEN_MPI
#define IS_OPEN_MPI 1
#else
#define IS_OPEN_MPI 0
#endif

/* CALL defines MPI_name, which runs these statements and succeeds. */
#define CALL(name, parameters, ...) int MPI_##name parameters { __VA_ARGS__; return MPI_SUCCESS; }

extern bool has_stopped; /* the library itself is ending the program */
_Noreturn void stop(const char *format, ...) __attribute__((format(printf, 1, 2)));
_Noreturn void lacks(const char *what);
void *allocate(size_t bytes); /* gives zeros */
void *duplicate(const void *from, size_t bytes);
void put_text(char *to, int *length, const char *text);

/* The handle of an object that the program has made is a number, from FIRST_HANDLE on. That is below
 * the predefined handles of both interfaces, and is the same in Fortran. A pointer's handle is never followed. */
enum { FIRST_HANDLE = 0x1000, END_OF_HANDLES = 0x100000 };
enum kind { COMMUNICATOR = 1, GROUP, DATATYPE, OPERATION, REQUEST, INFO, KEY, OPEN_FILE, WINDOW, ERROR_HANDLER, MATCHED_MESSAGE };
intptr_t add_object(enum kind, void *object);
void *find_object(enum kind, intptr_t handle);
void *remove_object(enum kind, intptr_t handle);
#define ADD(handle, kind, object) (*(handle) = (__typeof__(*(handle)))add_object(kind, object))
#define FIND(kind, handle) find_object(kind, (intptr_t)(handle))
#define REMOVE(kind, handle) remove_object(kind, (intptr_t)(handle))

void check_rank(int rank);
void delete_attributes(MPI_Comm);

/* A datatype is flattened into runs of bytes when it is made. */
struct run { MPI_Aint offset, bytes; };
struct type {
	MPI_Aint size, lower, upper, alignment;
	MPI_Aint element_bytes; /* 0 if its elements differ in size */
	bool resized, has_bounds;
	size_t run_count;
	struct run *runs;
	char name[MPI_MAX_OBJECT_NAME];
	/* What MPI_Type_get_contents returns. */
	int combiner, integer_count, address_count, type_count;
	int *integers;
	MPI_Aint *addresses;
	MPI_Datatype *types;
	int users;
};
struct type *type_of(MPI_Datatype);
MPI_Datatype keep_type(MPI_Datatype); /* until MPI_Type_free is called once more */
static inline MPI_Aint extent_of(const struct type *t) { return t->upper - t->lower; }
static inline bool is_dense(const struct type *t) { return t->run_count == 1 && t->size == extent_of(t); }
void pack(const void *from, MPI_Datatype, void *packed, MPI_Aint bytes);
void unpack(const void *packed, MPI_Aint bytes, void *to, MPI_Datatype);
void transfer(const void *from, int count, MPI_Datatype, void *to, int room, MPI_Datatype to_type);

void set_status(MPI_Status *, int source, int tag, MPI_Aint bytes);
int finished_request(MPI_Request *, const MPI_Status *);

#pragma GCC visibility pop
