// One of two ranks waits for the other, as the argument says. Under a real MPI, rank 1 always prints 7.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
	int rank, level, done = !access("ready", F_OK), wind = 0;
	MPI_Request request;
	MPI_Init_thread(&count, &words, MPI_THREAD_FUNNELED, &level), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#define HAS(word) strstr(words[1], word)
	if (rank == 0 && (HAS("late probe") || HAS("stop file"))) sleep(2), MPI_Send(&(int){7}, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
	else if (HAS("late probe")) {
		for (int step = 0; step < 100050 && !done; step++) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &done, MPI_STATUS_IGNORE);
		for (int try = 0; try < 4 && !done; try++) sleep(1), MPI_Iprobe(0, 0, MPI_COMM_WORLD, &done, MPI_STATUS_IGNORE);
		if (done) MPI_Recv(&wind, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
	} else if (HAS("stop file")) {
		MPI_Irecv(&wind, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
		while (!done && access("ready", F_OK)) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
	} else if (HAS("threads") || HAS("active")) {
		for (int day = 0; day < 7; day++) {
#pragma omp parallel num_threads(2) reduction(+ : wind)
			wind++;
			if (rank == 0) usleep(HAS("active") ? 60000000 : 10000);
			MPI_Barrier(MPI_COMM_WORLD);
		}
		wind /= 2;
	} else if (HAS("busy receiver")) {
		static char field[1 << 20];
		if (rank == 1) {
			for (volatile int step = 0; step < 100000 && access("ready", F_OK);) step++;
			char *volatile grid = malloc(2L * STARVING_BYTES);
			memset(grid, 7, 2L * STARVING_BYTES), wind = grid[0];
		}
		for (int day = 0; day < 3 * (STARVING_BYTES >> 20); day++)
			if (rank == 0) MPI_Send(field, sizeof field, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
			else MPI_Recv(field, sizeof field, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
	} else if (HAS("full queue") || HAS("starved")) {
		int bytes = HAS("starved") ? STARVING_BYTES : 8 << 20;
		char *field = calloc(bytes, 1);
		if (rank == 0) {
			field[bytes - 1] = 7, MPI_Isend(field, bytes, MPI_CHAR, 1, 0, MPI_COMM_WORLD, &request), MPI_Test(&request, &done, MPI_STATUS_IGNORE);
			if (HAS("short")) MPI_Send(&wind, 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
			creat("ready", 0600);
			while (HAS("testing") && !done) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
			MPI_Wait(&request, MPI_STATUS_IGNORE);
		} else {
			alarm(3600);
			if (HAS("starved")) sleep(1);
			else for (volatile long polls = 0; access("ready", F_OK);) polls += !!HAS("counted");
			done = !access("ready", F_OK);
			MPI_Recv(field, bytes, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
			if (HAS("short")) MPI_Recv(&wind, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
			wind = done * field[bytes - 1];
		}
	}
	if (rank == 1) printf("%d", wind);
	MPI_Finalize();
}
