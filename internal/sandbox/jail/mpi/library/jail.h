/* What the jail's kernel offers to ranks, and what our mpirun tells the library. */
#include <stdint.h>

enum { MAX_RANKS = 64, MAX_TRANSFERS = 4096 };

enum {
	/* launch(count, pids) forks that many ranks. It returns the rank in each, and the count in their parent. */
	LAUNCH_CALL = 7400,
	/* rank() returns size << 32 | rank. */
	RANK_CALL,
	/* exchange(transfers, count, until) finishes every send, and goes on with the receives, which are in the order of their posting.
	 * The upper half of until counts the tests that the library has answered by itself. At a standstill it returns how many parts of messages wait for the rank. */
	EXCHANGE_CALL,
	PRINTS_CALL,
	/* hold(list) shows the kernel a count of 8 bytes, which that many sends follow. It goes on with those whenever no rank can move. */
	HOLD_CALL,
	/* stagger() makes the clocks of the caller, and of all that it starts, differ a little from those of the other ranks. */
	STAGGER_CALL,
	/* part(kind, index) returns how many processors a part of the lab's machine has, or 0 if there is no such part. */
	PART_CALL,
	/* watch(news) follows hold. From then on the kernel sets the bytes of that struct news. */
	WATCH_CALL,
};

/* A message has come for the rank, or it has made a system call that is no exchange. */
struct news { char has_mail, has_called; };

enum { PROCESSOR, CORE, CACHE, MEMORY_NODE, PACKAGE };

/* An exchange returns when all the awaited receives have finished, when one has, or at the latest when no rank can move. */
enum until { ALL_FINISHED, ONE_FINISHED, STANDSTILL };

/* With the first in its until, an exchange adds the second to its result if any rank has lately done more than poll. */
#define ASKS_IF_BUSY (1L << 48)
#define IS_BUSY (1L << 32)

/* An exchange also returns, at a standstill, if any of its receives has finished with this bit in its tag. */
#define WAKES_RECEIVER (1UL << 63)

/* A receive that peeks leaves its message in the queue, and copies no more than this. */
enum { PEEK_BYTES = 32 << 10 };

enum { SENDS = 1, AWAITED = 2, PEEKS = 4, FINISHED = 8 };
/* An exchange may leave a send with this flag unfinished, if the job has no memory for it. */
enum { OFFERED = PEEKS };
enum { ANY_PEER = -1 };

/* A receive takes a message whose tag agrees with its own in the bits of the mask. The kernel then sets
 * the peer, the tag and every bit of the mask. At the end, moved is the message's length, even if that is above the size. */
struct transfer {
	uint32_t flags;
	int32_t peer;
	uint64_t tag, mask;
	char *address;
	uint64_t size, moved;
};

/* Variables of a rank. A command whose launcher was dropped has only the first. */
#define HAS_LAUNCHER "TWINSTEP_MPI_LAUNCHER"
#define LAUNCHER_ID "TWINSTEP_MPI_LAUNCHER_ID"
#define COMMAND_NUMBER "TWINSTEP_MPI_COMMAND"

/* A rank sends this to the launcher, to have all ranks ended. It has first written the status for the launcher to a file, which has the launcher's ID in its name. */
#define ABORT_FILE "/tmp/twinstep-mpi-abort-%d"
#define ABORT_SIGNAL 63 /* one of real time, which no script sends */
