/* Moves bytes through the view of a file. A rank's part of a grid is thousands of short runs, and each call on a file makes
 * all ranks stop. So a read takes many runs at once, with their gaps, and in a collective write the ranks put their runs together first. */
#include "library.h"
#include <unistd.h>

/* A call on a file costs about as much as copying CALL_BYTES. */
enum { CALL_BYTES = 32 << 10, WINDOW_BYTES = 1 << 20 };

/* A cursor is at a run: these bytes of the data belong at that offset. It has none at the end. */
struct cursor {
	MPI_Offset offset, bytes;
	char *data;
	MPI_Offset left, tile; /* left counts this run too */
	const struct type *layout;
	const struct run *run;
};

static MPI_Offset least(MPI_Offset a, MPI_Offset b) { return a < b ? a : b; }

static struct cursor first_run(struct access a) {
	if (a.bytes == 0 || a.layout->size == 0) return (struct cursor){.data = a.data};
	MPI_Offset skipped = a.skipped % a.layout->size, tile = a.displacement + a.skipped / a.layout->size * extent_of(a.layout);
	const struct run *r = a.layout->runs;
	for (; skipped >= r->bytes; r++) skipped -= r->bytes;
	return (struct cursor){tile + r->offset + skipped, is_dense(a.layout) ? a.bytes : least(r->bytes - skipped, a.bytes), a.data, a.bytes, tile, a.layout, r};
}

static void advance(struct cursor *c, MPI_Offset bytes) {
	c->offset += bytes, c->data += bytes, c->left -= bytes;
	if ((c->bytes -= bytes) > 0) return;
	if (++c->run == c->layout->runs + c->layout->run_count) c->run = c->layout->runs, c->tile += extent_of(c->layout);
	c->offset = c->tile + c->run->offset, c->bytes = least(c->run->bytes, c->left);
}

MPI_Offset offset_in_file(struct access a) { return first_run(a).offset; }

static MPI_Aint move_run(int descriptor, bool writes, char *data, MPI_Aint bytes, MPI_Offset at) {
	MPI_Aint done = 0, n = 1;
	for (; done < bytes && n > 0; done += n)
		if ((n = writes ? pwrite(descriptor, data + done, bytes - done, at + done) : pread(descriptor, data + done, bytes - done, at + done)) < 0) return -1;
	return done;
}

/* Returns a cursor after the runs that are worth reading in one call, which end at *end. */
static struct cursor after_near_runs(struct cursor c, MPI_Offset *end) {
	MPI_Offset most = c.offset + WINDOW_BYTES;
	do *end = c.offset + c.bytes, advance(&c, c.bytes);
	while (c.bytes > 0 && c.offset >= *end && c.offset < *end + CALL_BYTES && c.offset + c.bytes <= most);
	return c;
}

MPI_Aint read_view(struct access a) {
	struct cursor c = first_run(a);
	for (MPI_Offset end = 0, reached = 0; c.bytes > 0 && reached == end;) {
		MPI_Offset start = c.offset;
		const char *after = after_near_runs(c, &end).data;
		char *window = end - start > c.bytes ? allocate(end - start) : NULL;
		reached = start + move_run(a.descriptor, false, window ?: c.data, end - start, start);
		while (c.data < after && c.offset < reached) {
			MPI_Offset n = least(c.bytes, reached - c.offset);
			if (window) memcpy(c.data, window + (c.offset - start), n);
			advance(&c, n);
		}
		free(window);
		if (reached < start) return -1;
	}
	return c.data - a.data;
}

MPI_Aint write_view(struct access a) {
	struct cursor c = first_run(a);
	for (; c.bytes > 0; advance(&c, c.bytes))
		if (move_run(a.descriptor, true, c.data, c.bytes, c.offset) < c.bytes) return -1;
	return c.data - a.data;
}

/* Takes the runs that lie in a window. If there is a parcel, it puts each there, after a struct run. It returns the bytes that this takes. */
static int wrap_runs(struct cursor *c, MPI_Offset window, char *parcel) {
	int bytes = 0;
	for (MPI_Offset end = window; c->bytes > 0 && c->offset >= end && c->offset < window + WINDOW_BYTES;) {
		struct run r = {c->offset - window, least(c->bytes, window + WINDOW_BYTES - c->offset)};
		if (parcel) memcpy(mempcpy(parcel + bytes, &r, sizeof r), c->data, r.bytes);
		bytes += sizeof r + r.bytes, end = c->offset + r.bytes;
		advance(c, r.bytes);
	}
	return bytes;
}

/* It leaves the gaps between the runs as they are. */
static bool write_parcels(int descriptor, MPI_Offset window, const char *parcels, const char *end) {
	char *data = allocate(2 * WINDOW_BYTES), *is_set = data + WINDOW_BYTES;
	bool has_worked = true;
	for (struct run r; parcels < end; parcels += sizeof r + r.bytes) {
		memcpy(&r, parcels, sizeof r);
		memcpy(data + r.offset, parcels + sizeof r, r.bytes), memset(is_set + r.offset, true, r.bytes);
	}
	for (char *from = is_set; (from = memchr(from, true, is_set + WINDOW_BYTES - from));) {
		MPI_Aint at = from - is_set, bytes = strnlen(from, WINDOW_BYTES - at);
		has_worked &= move_run(descriptor, true, data + at, bytes, window + at) == bytes;
		from += bytes;
	}
	free(data);
	return has_worked;
}

/* From start on, each rank writes one window for all. */
static bool write_windows(struct cursor *c, int descriptor, MPI_Offset start, MPI_Comm comm) {
	int size = communicator(comm)->group.size, sent[MAX_RANKS], sent_at[MAX_RANKS + 1] = {0}, got[MAX_RANKS], got_at[MAX_RANKS + 1] = {0};
	struct cursor counted = *c;
	EACH(size) sent_at[i + 1] = sent_at[i] + (sent[i] = wrap_runs(&counted, start + i * WINDOW_BYTES, NULL));
	MPI_Alltoall(sent, 1, MPI_INT, got, 1, MPI_INT, comm);
	EACH(size) got_at[i + 1] = got_at[i] + got[i];
	char *ours = allocate(sent_at[size]), *theirs = allocate(got_at[size]);
	EACH(size) wrap_runs(c, start + i * WINDOW_BYTES, ours + sent_at[i]);
	MPI_Alltoallv(ours, sent, sent_at, MPI_BYTE, theirs, got, got_at, MPI_BYTE, comm);
	bool has_worked = got_at[size] == 0 || write_parcels(descriptor, start + communicator(comm)->rank * WINDOW_BYTES, theirs, theirs + got_at[size]);
	free(ours), free(theirs);
	return has_worked;
}

static MPI_Offset of_all(MPI_Op op, MPI_Offset value, MPI_Comm comm) {
	MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_OFFSET, op, comm);
	return value;
}

MPI_Aint write_views_together(struct access a, MPI_Comm comm) {
	struct cursor c = first_run(a);
	MPI_Offset gain = -CALL_BYTES, start;
	for (struct cursor counted = c; counted.bytes > 0; advance(&counted, counted.bytes)) gain += CALL_BYTES - counted.bytes;
	if (communicator(comm)->group.size == 1 || of_all(MPI_SUM, gain, comm) < WINDOW_BYTES) return write_view(a);
	bool has_worked = true;
	while ((start = of_all(MPI_MIN, c.bytes > 0 ? c.offset : INT64_MAX, comm)) < INT64_MAX) has_worked &= write_windows(&c, a.descriptor, start, comm);
	return of_all(MPI_MIN, has_worked, comm) ? c.data - a.data : -1;
}
