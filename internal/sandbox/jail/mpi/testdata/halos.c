/* Exchanges halos as ROMS does, with receives that are posted first and sends that block. Now and then it breaks the habit.
 * Only the jail fetches a send that is held back, so this needs the jail. */
#include "random.h"
#include <unistd.h>

/* The second rank must get the first's message while that makes no call of MPI. */
static void answer_by_file(void) {
	MPI_Request request;
	if (rank == 1) MPI_Recv(to, 9, MPI_INT, 0, 5, comm, IGNORED), fclose(fopen("answer", "w")), MPI_Send(from, 9, MPI_INT, 0, 5, comm);
	if (rank != 0) return;
	MPI_Irecv(to, 9, MPI_INT, 1, 5, comm, &request), MPI_Send(from, 9, MPI_INT, 1, 5, comm);
	while (access("answer", F_OK)) usleep(100);
	MPI_Wait(&request, IGNORED);
}

static void exchange(int turn, int n) {
	static int edge[N / 4];
	int peers[] = {(rank + 1) % size, (rank + size - 1) % size}, change = pick(30), length = n - pick(3);
	MPI_Request r[3] = {[2] = MPI_REQUEST_NULL};
	MPI_Status s[3];
	EACH(2) MPI_Irecv(to + i * n, n, MPI_INT, change == 0 ? MPI_ANY_SOURCE : peers[i], i, comm, r + i);
	if (change == 1) MPI_Irecv(to + 2 * n, n, MPI_INT, peers[1], 1, comm, r + 2);
	EACH(2 + (change == 1)) {
		if (i == 0 && change == 2) continue;
		if (i == 1 && change == 2) MPI_Send(from + turn, length, MPI_INT, peers[1], 0, comm), MPI_Wait(r, s), MPI_Barrier(comm); /* the other halo comes late */
		MPI_Send(memcpy(edge, from + turn + i, length * sizeof *edge), length, MPI_INT, peers[i == 0], i > 0, comm), edge[0] = -1;
	}
	if (change == 3) MPI_Barrier(comm);
	for (int done = change != 4; !done;) MPI_Request_get_status(r[1], &done, s);
	EACH(3) MPI_Wait(r + (change == 5 ? 2 - i : i), s + i);
	show_status(s + 1, MPI_INT), fprintf(out, "%d %d %d %d\n", to[0], to[length - 1], to[n], to[2 * n]);
}

int main(int argc, char **argv) {
	begin(&argc, &argv);
	EACH(atoi(argv[2])) {
		begin_round(argv, i);
		for (int turn = 0, n = (int[]){9, 3000, 9, 20000}[i % 4]; turn < (n == 9 ? 40 : 10); turn++) exchange(turn, n);
		show("halos");
	}
	return answer_by_file(), MPI_Finalize();
}
