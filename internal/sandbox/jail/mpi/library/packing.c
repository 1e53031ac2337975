/* Copies between arrays of a datatype and their bytes with no gaps. */
#include "library.h"

void walk(char *array, const struct type *t, char *packed, MPI_Aint bytes, bool packing) {
	for (; bytes > 0; array += extent_of(t))
		for (const struct run *r = t->runs; r < t->runs + t->run_count && bytes > 0; r++) {
			MPI_Aint n = is_dense(t) || bytes < r->bytes ? bytes : r->bytes;
			memmove(packing ? packed : array + r->offset, packing ? array + r->offset : packed, n);
			packed += n, bytes -= n;
		}
}

void pack(const void *from, MPI_Datatype type, void *packed, MPI_Aint bytes) { walk((char *)from, type_of(type), packed, bytes, true); }
void unpack(const void *packed, MPI_Aint bytes, void *to, MPI_Datatype type) { walk(to, type_of(type), (char *)packed, bytes, false); }

void check_room(MPI_Aint bytes, MPI_Aint room) {
	if (bytes > room) stop("a message of %ld bytes is longer than the buffer that receives it", bytes);
}

void copy_data(const void *from, int count, MPI_Datatype type, void *to, int room, MPI_Datatype to_type) {
	if (count == 0) return;
	const struct type *t = type_of(type);
	MPI_Aint bytes = count * t->size;
	check_room(bytes, room * type_of(to_type)->size);
	if (is_dense(t)) return unpack((char *)from + t->runs[0].offset, bytes, to, to_type);
	void *packed = allocate(bytes);
	pack(from, type, packed, bytes), unpack(packed, bytes, to, to_type);
	free(packed);
}

static MPI_Aint advance(int *position, MPI_Aint bytes, int end) {
	if (*position + bytes > end) stop("MPI_Pack or MPI_Unpack passed the end of its buffer");
	*position += bytes;
	return bytes;
}

CALL(Pack_size, (int n, MPI_Datatype type, MPI_Comm comm, int *bytes), *bytes = n * type_of(type)->size)
CALL(Pack, (const void *from, int n, MPI_Datatype type, void *packed, int end, int *position, MPI_Comm comm),
	char *at = (char *)packed + *position;
	pack(from, type, at, advance(position, n * type_of(type)->size, end)))
CALL(Unpack, (const void *packed, int end, int *position, void *to, int n, MPI_Datatype type, MPI_Comm comm),
	const char *at = (char *)packed + *position;
	unpack(at, advance(position, n * type_of(type)->size, end), to, type))
