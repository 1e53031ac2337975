/* MPI-IO, as PnetCDF and HDF5 use it. With one rank, a collective call is the same as an independent one. */
#include "onerank.h"
#include <errno.h>
#include <fcntl.h>
#include <unistd.h>

struct file {
	int descriptor, mode, atomic;
	char *path;
	MPI_Info hints;
	/* The view: from the displacement on, the file is tiled with the layout, and shows only the layout's runs. */
	MPI_Offset displacement;
	MPI_Datatype unit, layout;
	MPI_Offset position, shared_position; /* in units */
};

static struct file *file(MPI_File handle) { return FIND(OPEN_FILE, handle); }

static int outcome(long result) {
	if (result >= 0) return MPI_SUCCESS;
	return errno == ENOENT ? MPI_ERR_NO_SUCH_FILE : errno == EEXIST ? MPI_ERR_FILE_EXISTS : errno == EACCES || errno == EBADF ? MPI_ERR_ACCESS : MPI_ERR_IO;
}

static MPI_Offset size_of(struct file *f) { return lseek(f->descriptor, 0, SEEK_END); }

/* ROMIO takes these for the kind of a file system. Open MPI has another reader too, which does not. */
static const char *without_prefix(const char *path) {
	if (strncasecmp(path, "ufs:", 4) && strncasecmp(path, "nfs:", 4) && strncasecmp(path, "lustre:", 7) && strncasecmp(path, "gpfs:", 5)) return path;
#ifdef OPEN_MPI
	lacks("MPI_File_open or MPI_File_delete with the kind of a file system before the name");
#endif
	return strchr(path, ':') + 1;
}

int MPI_File_open(MPI_Comm comm, const char *path, int mode, MPI_Info hints, MPI_File *handle) {
	path = without_prefix(path);
	int flags = (mode & MPI_MODE_RDWR ? O_RDWR : mode & MPI_MODE_WRONLY ? O_WRONLY : O_RDONLY) | (mode & MPI_MODE_CREATE ? O_CREAT : 0) | (mode & MPI_MODE_EXCL ? O_EXCL : 0);
	struct file f = {open(path, flags, 0666), mode, .unit = MPI_BYTE, .layout = MPI_BYTE};
	*handle = MPI_FILE_NULL;
	if (f.descriptor < 0) return outcome(f.descriptor);
	f.path = duplicate(path, strlen(path));
	hints == MPI_INFO_NULL ? MPI_Info_create(&f.hints) : MPI_Info_dup(hints, &f.hints);
	if (mode & MPI_MODE_APPEND) f.position = f.shared_position = size_of(&f);
	ADD(handle, OPEN_FILE, duplicate(&f, sizeof f));
	return MPI_SUCCESS;
}

int MPI_File_close(MPI_File *handle) {
	struct file *f = REMOVE(OPEN_FILE, *handle);
	int result = outcome(close(f->descriptor));
	if (f->mode & MPI_MODE_DELETE_ON_CLOSE) result = outcome(unlink(f->path));
	MPI_Info_free(&f->hints), MPI_Type_free(&f->unit), MPI_Type_free(&f->layout), free(f->path), free(f);
	*handle = MPI_FILE_NULL;
	return result;
}

int MPI_File_delete(const char *path, MPI_Info hints) { return outcome(unlink(without_prefix(path))); }
int MPI_File_sync(MPI_File handle) { return outcome(fsync(file(handle)->descriptor)); }
int MPI_File_set_size(MPI_File handle, MPI_Offset size) { return outcome(ftruncate(file(handle)->descriptor, size)); }
int MPI_File_preallocate(MPI_File handle, MPI_Offset size) { return size > size_of(file(handle)) ? MPI_File_set_size(handle, size) : MPI_SUCCESS; }
CALL(File_get_size, (MPI_File handle, MPI_Offset *size), *size = size_of(file(handle)))
CALL(File_get_amode, (MPI_File handle, int *mode), *mode = file(handle)->mode)
CALL(File_get_info, (MPI_File handle, MPI_Info *hints), MPI_Info_dup(file(handle)->hints, hints))
CALL(File_set_info, (MPI_File handle, MPI_Info hints), )
CALL(File_set_atomicity, (MPI_File handle, int atomic), file(handle)->atomic = atomic != 0)
CALL(File_get_atomicity, (MPI_File handle, int *atomic), *atomic = file(handle)->atomic)
CALL(File_get_position, (MPI_File handle, MPI_Offset *position), *position = file(handle)->position)
CALL(File_set_errhandler, (MPI_File handle, MPI_Errhandler handler), if (handler != MPI_ERRORS_RETURN) lacks("MPI_File_set_errhandler"))
CALL(File_get_errhandler, (MPI_File handle, MPI_Errhandler *handler), *handler = MPI_ERRORS_RETURN)

CALL(File_set_view, (MPI_File handle, MPI_Offset displacement, MPI_Datatype unit, MPI_Datatype layout, const char *representation, MPI_Info hints),
	struct file *f = file(handle);
	if (strcasecmp(representation, "native") && strcasecmp(representation, "internal")) lacks("MPI_File_set_view with a representation that is not native");
	keep_type(unit), keep_type(layout), MPI_Type_free(&f->unit), MPI_Type_free(&f->layout);
	f->displacement = displacement, f->unit = unit, f->layout = layout, f->position = f->shared_position = 0)

CALL(File_seek, (MPI_File handle, MPI_Offset offset, int whence),
	struct file *f = file(handle);
	if (whence == MPI_SEEK_END && !is_dense(type_of(f->layout))) lacks("MPI_File_seek to the end of a view with gaps");
	if (whence == MPI_SEEK_END) offset += (size_of(f) - f->displacement) / type_of(f->unit)->size;
	f->position = whence == MPI_SEEK_CUR ? f->position + offset : offset)

/* Returns how many bytes it moved, which is fewer at the end of the file, or -1. */
static MPI_Aint move_run(struct file *f, bool writes, char *data, MPI_Aint bytes, MPI_Offset at) {
	MPI_Aint done = 0, n = 1;
	for (; done < bytes && n > 0; done += n)
		if ((n = writes ? pwrite(f->descriptor, data + done, bytes - done, at + done) : pread(f->descriptor, data + done, bytes - done, at + done)) < 0) return -1;
	return done;
}

/* The same through the view, after skipping some of its bytes. */
static MPI_Aint move_in_view(struct file *f, bool writes, char *data, MPI_Aint bytes, MPI_Offset skipped) {
	const struct type *layout = type_of(f->layout);
	if (bytes == 0 || layout->size == 0) return 0;
	if (is_dense(layout)) return move_run(f, writes, data, bytes, f->displacement + layout->runs[0].offset + skipped);
	MPI_Offset tile = f->displacement + skipped / layout->size * extent_of(layout);
	skipped %= layout->size;
	for (MPI_Aint done = 0;; tile += extent_of(layout))
		for (const struct run *r = layout->runs; r < layout->runs + layout->run_count; r++) {
			if (skipped >= r->bytes) {
				skipped -= r->bytes;
				continue;
			}
			MPI_Aint wanted = r->bytes - skipped < bytes - done ? r->bytes - skipped : bytes - done;
			MPI_Aint n = move_run(f, writes, data + done, wanted, tile + r->offset + skipped);
			if (n < 0) return n;
			if ((done += n) == bytes || n < wanted) return done;
			skipped = 0;
		}
}

/* Reads or writes at a position, and moves that on by all that was asked for. Only MPICH's own position stops at the end of the file, in a call that waits or is collective. */
static int move(struct file *f, bool writes, bool waits, MPI_Offset *position, void *buffer, int count, MPI_Datatype type, MPI_Status *status) {
	const struct type *t = type_of(type);
	MPI_Aint bytes = count * t->size, unit_bytes = type_of(f->unit)->size;
	char *packed = is_dense(t) ? NULL : allocate(bytes);
	if (packed && writes) pack(buffer, type, packed, bytes);
	MPI_Aint done = move_in_view(f, writes, packed ? packed : (char *)buffer + t->runs[0].offset, bytes, *position * unit_bytes);
	int result = outcome(done);
	if (packed && !writes) unpack(packed, done, buffer, type);
	free(packed);
	if (done >= 0 && bytes > 0) *position += (!IS_OPEN_MPI && waits && position == &f->position ? done : bytes) / unit_bytes;
	set_status(status, 0, 0, done > 0 ? done : 0);
	return result;
}

#define DATA(access) access void *buffer, int count, MPI_Datatype type
#define MOVE(writes, waits, position, status) move(file(handle), writes, waits, &position, (void *)buffer, count, type, status)
#define NOW(name, writes, position, ...) \
	int MPI_File_##name(MPI_File handle, __VA_ARGS__, MPI_Status *status) { return MOVE(writes, true, position, status); }
#define NOW_OR_LATER(name, writes, position, ...) \
	NOW(name, writes, position, __VA_ARGS__) \
	int MPI_File_i##name(MPI_File handle, __VA_ARGS__, MPI_Request *request) { \
		MPI_Status status = {0}; \
		int result = MOVE(writes, strstr(#name, "_all") != NULL, position, &status); \
		finished_request(request, &status); \
		return result; \
	}
#define EVERY_FORM(verb, writes, access) \
	NOW_OR_LATER(verb, writes, file(handle)->position, DATA(access)) \
	NOW_OR_LATER(verb##_all, writes, file(handle)->position, DATA(access)) \
	NOW_OR_LATER(verb##_at, writes, at, MPI_Offset at, DATA(access)) \
	NOW_OR_LATER(verb##_at_all, writes, at, MPI_Offset at, DATA(access)) \
	NOW_OR_LATER(verb##_shared, writes, file(handle)->shared_position, DATA(access)) \
	NOW(verb##_ordered, writes, file(handle)->shared_position, DATA(access))
EVERY_FORM(read, false, )
EVERY_FORM(write, true, const)
