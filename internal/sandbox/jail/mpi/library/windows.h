/* One-sided communication. Ranks share no memory, so an origin sends its accesses to the target's library, which performs them (target.c).
 * It does that in whichever call of MPI it next waits or tests, one batch at a time, and so every access is atomic.
 * These are messages like any other, and show no more of the schedule. See journal/one-sided.md. */
#include "library.h"

#pragma GCC visibility push(hidden)

enum lock { UNLOCKED, SHARED, EXCLUSIVE, UNCHECKED /* with MPI_MODE_NOCHECK, of which the target is not told */ };

/* A batch is what an origin asks of a target in one message. Its entries follow it. Each batch gets one reply. */
struct batch {
	MPI_Aint bytes, reply_bytes;
	int window, origin; /* the target's handle of the window, and the origin's rank in it */
	/* A batch that takes a lock has no entries, and its reply is a byte that says whether it has the lock. */
	enum lock takes, releases;
	int refusals; /* of that lock, so far */
};

/* An entry is one access. The runs of the target's datatype follow it, and then the bytes that it gives. */
struct entry {
	MPI_Aint displacement, extent, run_count, given_bytes, fetched_bytes;
	enum action { FETCH, REPLACE, COMBINE, SWAP_IF_EQUAL } action;
	MPI_Fint op, element; /* for COMBINE. Only Fortran's handles are the same in every program. */
};
static inline MPI_Aint entry_bytes(const struct entry *e) { return sizeof *e + e->run_count * sizeof(struct run) + ((e->given_bytes + 7) & -8); }

/* The target always has room for this much of a batch. The rest is a second message. */
enum { HEAD_BYTES = 4096 };
#define HEAD_LABEL (WINDOW_LABEL | 0)
#define REST_LABEL (WINDOW_LABEL | 1)
/* These are for the window's own communicator. */
#define REPLY_LABEL (GROUP_LABEL | 0)
#define POSTED_LABEL (GROUP_LABEL | 1)
#define COMPLETED_LABEL (GROUP_LABEL | 2)

struct region { struct region *next; MPI_Aint start, bytes; };

struct window {
	MPI_Comm comm;
	int handles[MAX_RANKS];
	/* Its attributes. A dynamic window's displacements are addresses. */
	char *base;
	MPI_Aint bytes;
	int unit, flavor;
	char name[MPI_MAX_OBJECT_NAME];
	MPI_Errhandler handler;

	/* As a target: the memory that may be accessed, who has its lock, and who waits for that, oldest first. */
	struct region *regions;
	int readers, overtakings, waiter_count;
	bool has_writer;
	struct waiter { int rank; enum lock lock; } waiters[MAX_RANKS];
	MPI_Request exposure; /* from MPI_Win_post, until its origins have completed */

	/* As an origin. Each target has a batch that is being written, and some that it has yet to answer. */
	struct target { enum lock lock; struct errand *open; int unanswered; } targets[MAX_RANKS];
	struct group started;
};

static inline struct window *window(MPI_Win handle) { return FIND(WINDOW, handle); }
static inline int window_size(const struct window *w) { return communicator(w->comm)->group.size; }
static inline int own_rank(const struct window *w) { return communicator(w->comm)->rank; }

/* A rank listens for batches while it has a window. */
void start_listening(void), stop_listening(void);
/* Serves the batches that have come. The first waits for a standstill, and the second is for calls that need no other rank. */
void serve_now(void), serve_now_and_then(void);

/* Returns when all our accesses to that rank, or to EVERYBODY, have been performed. */
void complete_accesses(struct window *, int rank);
/* These only send the request. The first sets *is_granted when its reply comes. */
void ask_for_lock(struct window *, int rank, enum lock, int refusals, bool *is_granted);
void give_back_lock(struct window *, int rank, enum lock);

#pragma GCC visibility pop
