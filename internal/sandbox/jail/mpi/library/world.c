/* The start and the end, clocks and errors. */
#include "library.h"
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

static int started, ended, aborted, thread_level;
static pthread_t main_thread;
static pid_t rank_process; /* a child that it forks is no rank */

/* The other ranks would wait for this one for ever. */
static void end_all_ranks(unsigned char status) {
	fflush(NULL);
	if (world_size == 1) return;
	char path[64];
	int launcher = atoi(getenv(LAUNCHER_ID));
	snprintf(path, sizeof path, ABORT_FILE, launcher);
	write(open(path, O_WRONLY | O_CREAT | O_APPEND, 0600), &status, 1);
	signal(SIGTERM, SIG_IGN); /* which is meant for the others */
	kill(launcher, ABORT_SIGNAL);
}

static unsigned char exit_status;
static void note_status(int status, void *unused) { exit_status = status; }

/* mpirun fails a program that exits between MPI_Init and MPI_Finalize, even with the status 0, as after Fortran's STOP.
 * This runs after the destructors of the program, and of each library that uses MPI, since those may call MPI_Finalize. */
__attribute__((destructor)) static void check_as_launcher(void) {
	if (!started || ended || aborted || !getenv(HAS_LAUNCHER) || getpid() != rank_process) return;
	fflush(NULL);
	dprintf(2, "twinstep's MPI: the program exited without calling MPI_Finalize, which mpirun takes for a failure\n");
	end_all_ranks(exit_status ?: 1);
	_exit(exit_status ?: 1);
}

/* _exit runs no destructor, so the jail is told too. Linux knows no such operation, and refuses it. */
static void forbid_exit(long forbidden) {
	enum { FORBID_EXIT = 0x74774d50 };
	if (getenv(HAS_LAUNCHER)) prctl(FORBID_EXIT, forbidden, 0L, 0L, 0L);
}

/* Nothing here takes a lock, so threads may call it only one at a time. */
CALL(Init_thread, (int *argc, char ***argv, int wanted, int *given),
	started = true;
	forbid_exit(true), on_exit(note_status, NULL);
	main_thread = pthread_self(), rank_process = getpid();
	join_world(), make_first_communicators();
	/* The ranks write straight to one stream, where mpirun would pass on whole lines. */
	if (world_size > 1) fflush(stdout), setvbuf(stdout, NULL, _IOLBF, 0);
	MPI_Barrier(MPI_COMM_WORLD);
	*given = thread_level = wanted < MPI_THREAD_SERIALIZED ? wanted : MPI_THREAD_SERIALIZED)
CALL(Init, (int *argc, char ***argv), MPI_Init_thread(argc, argv, MPI_THREAD_SINGLE, &thread_level))
CALL(Initialized, (int *is), *is = started)
CALL(Query_thread, (int *level), *level = thread_level)
CALL(Is_thread_main, (int *is), *is = pthread_self() == main_thread)
CALL(Finalize, (void), delete_attributes(MPI_COMM_SELF); delete_attributes(MPI_COMM_WORLD); MPI_Barrier(MPI_COMM_WORLD); flush_sends(); ended = true; forbid_exit(false))
CALL(Finalized, (int *is), *is = ended)
CALL(Abort, (MPI_Comm comm, int status), dprintf(2, "MPI_Abort was called with the code %d\n", status); aborted = true; end_all_ranks(status); exit(status))
CALL(Pcontrol, (int level, ...), )
CALL(Get_version, (int *version, int *subversion), *version = MPI_VERSION; *subversion = MPI_SUBVERSION)
CALL(Get_library_version, (char *version, int *length), put_text(version, length, "twinstep's MPI"))
CALL(Get_processor_name, (char *name, int *length), gethostname(name, MPI_MAX_PROCESSOR_NAME); *length = strlen(name))
CALL(Alloc_mem, (MPI_Aint bytes, MPI_Info info, void *address), *(void **)address = allocate(bytes))
CALL(Free_mem, (void *address), free(address))

double MPI_Wtick(void) { return 1e-9; }

/* Open MPI counts from the first call. */
double MPI_Wtime(void) {
	static struct timespec origin;
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now);
	if (IS_OPEN_MPI && !origin.tv_sec && !origin.tv_nsec) origin = now;
	return now.tv_sec - origin.tv_sec + (now.tv_nsec - origin.tv_nsec) * MPI_Wtick();
}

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
