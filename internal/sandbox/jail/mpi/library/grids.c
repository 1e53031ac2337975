/* Cartesian topologies. No rank is ever given another number, and the last dimension varies fastest. */
#include "library.h"

static struct grid *grid_of(MPI_Comm comm) {
	if (!communicator(comm)->grid.exists) stop("the program gave a communicator with no Cartesian topology");
	return &communicator(comm)->grid;
}

static int largest_prime_in(int n) {
	for (int p = 2; p <= n / p; p++)
		while (n % p == 0 && n > p) n /= p;
	return n;
}

static int larger_first(const void *a, const void *b) { return *(int *)b - *(int *)a; }

/* Each prime, from the largest down, goes to the dimension that is then the smallest. */
int MPI_Dims_create(int ranks, int dimensions, int sizes[]) {
	int open[dimensions + 1], count = 0, left = ranks;
	EACH(dimensions) {
		if (sizes[i] == 0) open[count++] = 1;
		else left = sizes[i] > 0 && left % sizes[i] == 0 ? left / sizes[i] : 0;
	}
	if (left < 1 || (left > 1 && count == 0)) stop("MPI_Dims_create was given sizes that do not fit %d ranks: start the program with mpirun -np N, for as many as it needs", ranks);
	if (!IS_OPEN_MPI && left > MAX_RANKS && count > 1) lacks("MPI_Dims_create for more ranks than a job can have"); /* MPICH then chooses otherwise */
	for (; left > 1; left /= largest_prime_in(left)) {
		open[count - 1] *= largest_prime_in(left);
		qsort(open, count, sizeof(int), larger_first);
	}
	count = 0;
	EACH(dimensions) if (sizes[i] == 0) sizes[i] = open[count++];
	return MPI_SUCCESS;
}

CALL(Cart_map, (MPI_Comm comm, int dimensions, const int sizes[], const int periodic[], int *rank),
	const struct communicator *c = intracommunicator(comm, "MPI_Cart_create");
	long ranks = 1;
	EACH(dimensions) if ((ranks *= sizes[i]) < 1 || ranks > c->group.size) stop("the program asked for a grid of at least %ld ranks, and has %d: start it with mpirun -np N", ranks, c->group.size);
	*rank = c->rank < ranks ? c->rank : MPI_UNDEFINED)

int MPI_Cart_create(MPI_Comm comm, int dimensions, const int sizes[], const int periodic[], int reorder, MPI_Comm *to) {
	if (dimensions > MAX_DIMENSIONS) lacks("MPI_Cart_create with so many dimensions");
	struct grid grid = {true, dimensions};
	EACH(dimensions) grid.sizes[i] = sizes[i], grid.periodic[i] = periodic[i] != 0;
	int rank;
	MPI_Cart_map(comm, dimensions, sizes, periodic, &rank);
	MPI_Comm_split(comm, rank == MPI_UNDEFINED ? rank : 0, 0, to);
	if (*to != MPI_COMM_NULL) communicator(*to)->grid = grid;
	return MPI_SUCCESS;
}

CALL(Cart_coords, (MPI_Comm comm, int rank, int room, int coordinates[]),
	const struct grid *grid = grid_of(comm);
	check_rank(communicator(comm)->group.size, rank);
	for (int i = grid->dimensions - 1; i >= 0; rank /= grid->sizes[i--])
		if (i < room) coordinates[i] = rank % grid->sizes[i])

int MPI_Cart_sub(MPI_Comm comm, const int kept[], MPI_Comm *to) {
	struct grid *whole = grid_of(comm), part = {true};
	int coordinates[MAX_DIMENSIONS], colour = 0;
	MPI_Cart_coords(comm, communicator(comm)->rank, MAX_DIMENSIONS, coordinates);
	EACH(whole->dimensions) {
		if (kept[i]) part.sizes[part.dimensions] = whole->sizes[i], part.periodic[part.dimensions++] = whole->periodic[i];
		else colour = colour * whole->sizes[i] + coordinates[i];
	}
	MPI_Comm_split(comm, colour, 0, to);
	if (*to != MPI_COMM_NULL) communicator(*to)->grid = part;
	return MPI_SUCCESS;
}

/* Returns MPI_PROC_NULL beyond an edge. */
static int rank_at(const struct grid *grid, const int coordinates[]) {
	int rank = 0;
	EACH(grid->dimensions) {
		int size = grid->sizes[i], wrapped = (coordinates[i] % size + size) % size;
		if (wrapped != coordinates[i] && !grid->periodic[i]) return MPI_PROC_NULL;
		rank = rank * size + wrapped;
	}
	return rank;
}

static int neighbour(MPI_Comm comm, int direction, int distance) {
	int coordinates[MAX_DIMENSIONS];
	if (direction < 0 || direction >= grid_of(comm)->dimensions) stop("MPI_Cart_shift was given the direction %d", direction);
	MPI_Cart_coords(comm, communicator(comm)->rank, MAX_DIMENSIONS, coordinates);
	coordinates[direction] += distance;
	return rank_at(grid_of(comm), coordinates);
}

CALL(Topo_test, (MPI_Comm comm, int *kind), *kind = communicator(comm)->grid.exists ? MPI_CART : MPI_UNDEFINED)
CALL(Cartdim_get, (MPI_Comm comm, int *dimensions), *dimensions = grid_of(comm)->dimensions)
CALL(Cart_get, (MPI_Comm comm, int room, int sizes[], int periodic[], int coordinates[]),
	const struct grid *grid = grid_of(comm);
	EACH(room && i < grid->dimensions) sizes[i] = grid->sizes[i], periodic[i] = grid->periodic[i];
	MPI_Cart_coords(comm, communicator(comm)->rank, room, coordinates))
CALL(Cart_rank, (MPI_Comm comm, const int coordinates[], int *rank),
	if ((*rank = rank_at(grid_of(comm), coordinates)) == MPI_PROC_NULL) stop("MPI_Cart_rank was given a place beyond the edge of the grid"))
CALL(Cart_shift, (MPI_Comm comm, int direction, int distance, int *source, int *destination),
	*source = neighbour(comm, direction, -distance), *destination = neighbour(comm, direction, distance))
