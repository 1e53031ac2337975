/* MPI for the ranks of a job. It is compiled twice, against the mpi.h of Open MPI and of MPICH, and so has the binary
 * interface of each. It starts no thread or process, and opens no socket.
 *
 * transport.c moves bytes between ranks. A request (requests.c) is a set of such transfers, which messages.c, collectives.c and
 * reductions.c put together. All else is built on those, such as the windows of windows.h, or needs no other rank.
 *
 * Every call does what the standard says, or ends the job with a message. Only calls on files
 * return errors, as they do by default in the real libraries. */
#define _GNU_SOURCE
#define OMPI_OMIT_MPI1_COMPAT_DECLS 0
#include "jail.h"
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

#define EACH(count) for (int i = 0; i < count; i++)
#define COUNT(array) (int)(sizeof(array) / sizeof *(array))

_Noreturn void stop(const char *format, ...) __attribute__((format(printf, 1, 2)));
_Noreturn void lacks(const char *what);
void *allocate(size_t bytes); /* gives zeros */
void *duplicate(const void *from, size_t bytes);
void put_text(char *to, int *length, const char *text);

/* The handle of an object that the program has made is a number, from FIRST_HANDLE on. That is below
 * the predefined handles of both interfaces, and is the same in Fortran. A pointer's handle is never followed. */
enum { FIRST_HANDLE = 0x1000, END_OF_HANDLES = 0x100000 };
enum kind { COMMUNICATOR = 1, GROUP, DATATYPE, OPERATION, REQUEST, INFO, KEY, OPEN_FILE, WINDOW, ERROR_HANDLER, MATCHED_MESSAGE };
static inline bool is_ours(intptr_t handle) { return handle >= FIRST_HANDLE && handle < END_OF_HANDLES; }
intptr_t add_object(enum kind, void *object);
void *find_object(enum kind, intptr_t handle);
void *remove_object(enum kind, intptr_t handle);
#define ADD(handle, kind, object) (*(handle) = (__typeof__(*(handle)))add_object(kind, object))
#define FIND(kind, handle) find_object(kind, (intptr_t)(handle))
#define REMOVE(kind, handle) remove_object(kind, (intptr_t)(handle))

/* A group lists ranks of the world. */
struct group { int size, members[MAX_RANKS]; };
const struct group *group_of(MPI_Group);
void add_group(const struct group *, MPI_Group *);
int rank_in(const struct group *, int member); /* or MPI_UNDEFINED */
int compare_groups(const struct group *, const struct group *);
int check_rank(int size, int rank); /* returns it */

enum { MAX_DIMENSIONS = 32 };
struct grid { bool exists; int dimensions, sizes[MAX_DIMENSIONS], periodic[MAX_DIMENSIONS]; };
struct communicator {
	struct group group;
	int rank;
	/* Messages are addressed by their place in this. It is the group itself, or in an intercommunicator the remote group and then the local one. */
	struct group reach;
	/* Each rank numbers its own communicators. A message bears the number that its receiver has given. These are by the rank in the world. */
	int contexts[MAX_RANKS];
	uint32_t collectives; /* how many have begun */
	int users;
	char name[MPI_MAX_OBJECT_NAME];
	MPI_Errhandler handler;
	struct attribute *attributes; /* the newest first, which is the order for deleting them */
	struct grid grid;
};
struct communicator *communicator(MPI_Comm);
struct communicator *intracommunicator(MPI_Comm, const char *call);
static inline int remote_size(const struct communicator *c) { return c->reach.size - c->group.size; } /* 0 in an intracommunicator */
static inline int own_place(const struct communicator *c) { return remote_size(c) + c->rank; }
/* The peers are those that the program's own ranks stand for. They come first in the reach. */
static inline int peer_count(const struct communicator *c) { return remote_size(c) ?: c->group.size; }
int check_peer(const struct communicator *, int rank); /* returns it */
void make_first_communicators(void);
void release_communicator(struct communicator *);
void copy_attributes(MPI_Comm from, MPI_Comm to);
void delete_attributes(MPI_Comm);

/* What a predefined operation must know of a predefined datatype. EXTENDED is C's long double. */
struct arithmetic { enum { DERIVED, SCALAR, COMPLEX, PAIR, WITH_INT } form; enum { SIGNED, UNSIGNED, FLOATING, EXTENDED } class; int bytes; };

/* A datatype is flattened into runs of bytes when it is made. */
struct run { MPI_Aint offset, bytes; };
struct type {
	MPI_Aint size, lower, upper, alignment;
	MPI_Aint element_bytes; /* 0 if its elements differ in size */
	struct arithmetic arithmetic;
	MPI_Aint true_lower, true_upper;
	bool resized, has_bounds, has_true_bounds;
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
#define EXTENT(handle) extent_of(type_of(handle))
static inline bool is_dense(const struct type *t) { return t->run_count == 1 && t->size == extent_of(t); }
/* Copies the first bytes of an array of this datatype to or from their packed form. */
void walk(char *array, const struct type *, char *packed, MPI_Aint bytes, bool packing);
void pack(const void *from, MPI_Datatype, void *packed, MPI_Aint bytes);
void unpack(const void *packed, MPI_Aint bytes, void *to, MPI_Datatype);
void check_room(MPI_Aint bytes, MPI_Aint room);
void copy_data(const void *from, int count, MPI_Datatype, void *to, int room, MPI_Datatype to_type);

void set_status(MPI_Status *, int source, int tag, MPI_Aint bytes);
void set_cancelled(MPI_Status *);

/* Some of the program's memory. */
struct data { void *buffer; MPI_Aint count; MPI_Datatype type; };

/* A send or a receive, as the program gives it. */
struct message { enum way { RECEIVE, BUFFERED_SEND, SYNCHRONOUS_SEND } way; struct data data; int rank, tag; };

struct request {
	struct communicator *comm;
	enum { INACTIVE, WAITING, DONE } state;
	int unfinished; /* its transfers, and one more until they have all been added */
	bool awaited, freed;
	MPI_Status status;
	struct message *persistent;
	struct request *carrier; /* whose transfers finish this one too, until then */
	/* What is left to do when the transfers have finished. The work is then freed. */
	void (*finish)(void *work);
	void *work;
};
struct request *begin_request(struct communicator *);
void finish_one(struct request *);
/* One of these three follows when all of a request's transfers have been added. */
void hand_over(struct request *, MPI_Request *);
void wait_and_free(struct request *, MPI_Status *);
void let_go(struct request *); /* which is freed when it has finished */
void finished_request(MPI_Request *, const MPI_Status *);

/* A label is a tag, with any of these. */
#define COLLECTIVE_LABEL (1UL << 61) /* with the count of collective calls, in 31 bits, for a tag */
#define GROUP_LABEL (COLLECTIVE_LABEL | 1UL << 31) /* for the library's own messages among only some of the ranks */
#define SYNCHRONOUS_LABEL WAKES_RECEIVER
#define RECEIPT_LABEL (1UL << 62) /* for the answer to a synchronous send */
#define WINDOW_LABEL (WAKES_RECEIVER | RECEIPT_LABEL | COLLECTIVE_LABEL) /* for accesses, which arrive in MPI_COMM_WORLD whatever their window */
extern int world_rank, world_size;
void join_world(void);
void add_send(struct request *, struct data, int rank, uint64_t label, bool copies_now);
void add_receive(struct request *, struct data, int rank, int64_t label); /* which may be MPI_ANY_SOURCE and MPI_ANY_TAG */
bool may_hold_send(const struct communicator *, int rank); /* of those that block */
bool cancel_receive(struct request *);
bool probe(struct communicator *, int rank, int tag, bool waits, MPI_Status *);
bool has_mail(void); /* whether a standstill has brought any since the last exchange */
void flush_sends(void);
/* This is the same, but does not wait for those for which the job has no memory. */
void offer_sends(void);
bool send_accesses(void); /* those to windows, which are held back too. It reports whether there were any. */
void exchange(enum until);
enum { TRANSFERS_AHEAD = 32 }; /* which this adds to those that it is given */
long exchange_transfers(struct transfer[], int count, enum until, long unasked_tests);

struct request *begin_collective(MPI_Comm, uint64_t *label);
/* The table has a row for each rank of the world. All in the communicator's reach give their own, and get each other's. */
struct request *share_rows(MPI_Comm, void *table, int row_bytes);
/* Return whom the root of a collective call deals with, and whom the others do: a rank, or one of these. */
enum { EVERYBODY = -1, NOBODY = -2 };
int peers_of_root(int root, MPI_Comm), root_as_peer(int root, MPI_Comm);

/* A predefined operation has no function. */
struct operation {
	MPI_Op handle;
	void (*function)();
	bool commutes;
	enum { IN_C, IN_FORTRAN, WITH_STATE } form;
	void *state;
};
struct operation operation_of(MPI_Op);
void apply(const struct operation *, const void *left, void *right, int count, MPI_Datatype); /* right = left + right */

/* Some bytes of a file. From the displacement on, it is tiled with the layout, and only the layout's runs count. */
struct access { int descriptor; MPI_Offset displacement; const struct type *layout; MPI_Offset skipped; char *data; MPI_Aint bytes; };
MPI_Offset offset_in_file(struct access);
/* These return how many bytes they have moved, which is fewer at the end of the file, or -1. */
MPI_Aint read_view(struct access);
MPI_Aint write_view(struct access);
MPI_Aint write_views_together(struct access, MPI_Comm);

/* COLLECTIVE defines a call and its form that does not block, from an expression that begins a request. */
#define BARE(...) __VA_ARGS__
#define LATER(name, parameters, begun) CALL(I##name, (BARE parameters MPI_Comm comm, MPI_Request *request), hand_over(begun, request))
#define COLLECTIVE(Name, name, parameters, begun) \
	CALL(Name, (BARE parameters MPI_Comm comm), wait_and_free(begun, MPI_STATUS_IGNORE)) \
	LATER(name, parameters, begun)

#pragma GCC visibility pop

/* MPI_Op_create for Open MPI's Fortran, whose function takes Fortran's handle of the datatype. */
MPI_Fint twinstep_fortran_operation(MPI_User_function *, int commutes);
/* MPI_Win_get_attr for the same, which gets values where C gets addresses. */
void twinstep_fortran_window_attribute(MPI_Win, int key, MPI_Aint *value);
