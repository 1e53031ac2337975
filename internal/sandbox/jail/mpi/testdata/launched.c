/* Shows what mpirun gives a rank, or ends as its argument says. With "sums" it writes results that depend on the order of a reduction. */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define W MPI_COMM_WORLD
enum { N = 6000 };

static void sums(FILE *out, int rank, int size) {
	static double values[N], results[10][N];
	int counts[size];
	MPI_Request request;
	for (int i = 0; i < N; i++) values[i] = 1.0 / (3 + 7 * rank + i % 97);
	for (int i = 0; i < size; i++) counts[i] = 50 + i;
	MPI_Reduce(values, results[0], N, MPI_DOUBLE, MPI_SUM, size - 1, W), MPI_Reduce(values, results[1], 90, MPI_DOUBLE, MPI_PROD, 0, W);
	memcpy(results[2], values, sizeof values), MPI_Iallreduce(MPI_IN_PLACE, results[2], N, MPI_DOUBLE, MPI_SUM, W, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
	MPI_Scan(values, results[3], 90, MPI_DOUBLE, MPI_SUM, W), MPI_Exscan(values, results[4], 90, MPI_DOUBLE, MPI_SUM, W);
	memcpy(results[5], values, sizeof values), MPI_Reduce_scatter(MPI_IN_PLACE, results[5], counts, MPI_DOUBLE, MPI_SUM, W);
	MPI_Reduce_scatter_block(values, results[6], 90, MPI_DOUBLE, MPI_SUM, W);
	MPI_Comm own, link;
	MPI_Comm_split(W, rank > 0, 0, &own), MPI_Intercomm_create(own, 0, W, rank == 0, 0, &link);
	MPI_Reduce(values, results[7], 90, MPI_DOUBLE, MPI_SUM, rank ? 0 : MPI_ROOT, link), MPI_Allreduce(values, results[8], 90, MPI_DOUBLE, MPI_SUM, link);
	MPI_Reduce(values, results[9], 90, MPI_DOUBLE, MPI_SUM, rank == 0 ? 1 : rank == 2 ? MPI_ROOT : MPI_PROC_NULL, link);
	for (int i = 0; i < 10 * N; i++) fprintf(out, "%a\n", results[i / N][i % N]);
}

static volatile sig_atomic_t caught;
static void catch(int number) { caught = number; }

/* The first rank sends a signal to its launcher, and each writes which one it gets. */
static void signals(FILE *out, int rank, int number) {
	signal(SIGUSR1, catch), signal(SIGUSR2, catch), signal(SIGALRM, catch), signal(SIGTERM, catch), MPI_Barrier(W);
	if (rank == 0) kill(atoi(getenv("LAUNCHER")), number);
	while (!caught) usleep(1000);
	fprintf(out, "signal %d\n", caught), fflush(out);
}

static void sequential(FILE *out, int rank) {
	MPI_File file;
	char text[32] = "";
	MPI_File_open(W, "history", MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_SEQUENTIAL, MPI_INFO_NULL, &file);
	MPI_File_write_ordered(file, "header ", rank == 0 ? 7 : 0, MPI_CHAR, MPI_STATUS_IGNORE);
	MPI_File_set_view(file, MPI_DISPLACEMENT_CURRENT, MPI_CHAR, MPI_CHAR, "native", MPI_INFO_NULL);
	MPI_File_write_ordered(file, rank == 0 ? "north " : "south ", 6, MPI_CHAR, MPI_STATUS_IGNORE);
	MPI_File_close(&file), MPI_Barrier(W);
	fprintf(out, "%s\n", fgets(text, sizeof text, fopen("history", "r")));
}

/* The main thread's exchange sends the message, and stays open. So once the file is there, that thread is within MPI. */
static void *intrude(void *unused) {
	while (access("received", F_OK)) usleep(1000);
	return MPI_Send(NULL, 0, MPI_INT, 1, 1, W), NULL;
}

static void threads(int rank) {
	if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, W, MPI_STATUS_IGNORE), fopen("received", "w"), MPI_Recv(NULL, 0, MPI_INT, 0, 1, W, MPI_STATUS_IGNORE), MPI_Abort(W, 9);
	pthread_create(&(pthread_t){0}, NULL, intrude, NULL);
	MPI_Sendrecv(NULL, 0, MPI_INT, 1, 0, NULL, 0, MPI_INT, 1, 0, W, MPI_STATUS_IGNORE);
}

static void *hear(void *heard) { return MPI_Recv(heard, 1, MPI_INT, MPI_ANY_SOURCE, 1, W, MPI_STATUS_IGNORE), NULL; }

static void listener(FILE *out, int rank) {
	int heard;
	pthread_t thread;
	if (rank == 0) pthread_create(&thread, NULL, hear, &heard), sleep(1);
	else hear(&heard);
	MPI_Send(&(int){40 + rank}, 1, MPI_INT, 1 - rank, 1, W);
	if (rank == 0) pthread_join(thread, NULL);
	fprintf(out, "heard %d\n", heard);
}

/* The launcher's handlers may nest, so one echo does not show that it has finished with SIGTERM. */
static void killed(void) {
	int number;
	sigset_t echo;
	sigemptyset(&echo), sigaddset(&echo, SIGUSR1), sigprocmask(SIG_BLOCK, &echo, NULL);
	signal(SIGTERM, catch), kill(getppid(), SIGTERM);
	for (int i = 0; i < 20; i++) kill(getppid(), SIGUSR1), sigwait(&echo, &number), usleep(1000);
	_exit(caught ?: 99);
}

int main(int argc, char **argv) {
	int rank, size, found, *command;
	char name[32], line[32] = "";
	MPI_Init(&argc, &argv), MPI_Comm_rank(W, &rank), MPI_Comm_size(W, &size), MPI_Comm_get_attr(W, MPI_APPNUM, &command, &found);
	if (!strcmp(argv[argc - 1], "in-mid-run")) {
		MPI_Barrier(W);
		if (rank != 1) pause();
	}
	if (rank == 1 && !strcmp(argv[1], "abort")) MPI_Abort(W, 7);
	if (rank == 1 && !strcmp(argv[1], "leave")) exit(argc > 2 ? atoi(argv[2]) : 0);
	if (!strcmp(argv[1], "window")) MPI_Win_allocate_shared(1, 1, MPI_INFO_NULL, W, &(void *){0}, &(MPI_Win){0});
	if (!strcmp(argv[1], "threads")) threads(rank);
	if (!strcmp(argv[1], "killed")) killed();
	sprintf(name, "rank-%d", rank);
	FILE *out = fopen(name, "w");
	fprintf(out, "%d of %d, command %d, argument %s, drag %s, wind %s\n", rank, size, *command, argv[1], getenv("DRAG") ?: "-", getenv("WIND") ?: "-");
	fprintf(out, "%s of %s\n", getenv("OMPI_COMM_WORLD_RANK") ?: getenv("PMI_RANK"), getenv("OMPI_COMM_WORLD_SIZE") ?: getenv("PMI_SIZE"));
	if (!strcmp(argv[1], "sums")) sums(out, rank, size);
	if (!strcmp(argv[1], "signal")) signals(out, rank, atoi(argv[2]));
	if (!strcmp(argv[1], "sequential")) sequential(out, rank);
	if (!strcmp(argv[1], "listener")) listener(out, rank);
	if (!strcmp(argv[1], "time")) fprintf(out, "%d\n", MPI_Wtime() == 0);
	fclose(out), MPI_Finalize();
	return rank == 1 && !strcmp(argv[1], "fail") ? 5 : 0;
}
