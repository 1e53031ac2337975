/* MPI-IO, as PnetCDF and HDF5 use it. views.c moves the data. */
#include "library.h"
#include <errno.h>
#include <fcntl.h>
#include <unistd.h>

struct file {
	int descriptor, mode, atomic;
	char *path;
	MPI_Info hints;
	MPI_Comm comm;
	MPI_Status split; /* that of a collective call between its two halves */
	/* The view. */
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

static bool is_first(MPI_Comm comm) { return communicator(comm)->rank == 0; }

static int from_first(MPI_Comm comm, int result) {
	MPI_Bcast(&result, 1, MPI_INT, 0, comm);
	return result;
}

/* When all ranks have come, the first makes a system call. All get its outcome. */
#define BY_FIRST(comm, call) (MPI_Barrier(comm), from_first(comm, is_first(comm) ? outcome(call) : MPI_SUCCESS))

int MPI_File_open(MPI_Comm comm, const char *path, int mode, MPI_Info hints, MPI_File *handle) {
	intracommunicator(comm, __func__);
	path = without_prefix(path);
	int flags = (mode & MPI_MODE_RDWR ? O_RDWR : mode & MPI_MODE_WRONLY ? O_WRONLY : O_RDONLY) | (mode & MPI_MODE_CREATE ? O_CREAT : 0) | (mode & MPI_MODE_EXCL ? O_EXCL : 0);
	struct file f = {.mode = mode, .unit = MPI_BYTE, .layout = MPI_BYTE};
	*handle = MPI_FILE_NULL;
	int result = BY_FIRST(comm, f.descriptor = open(path, flags, 0666));
	if (result != MPI_SUCCESS) return result;
	if (!is_first(comm) && (f.descriptor = open(path, flags & O_ACCMODE)) < 0) stop("MPI_File_open found %.150s for its first rank, and not for all", path);
	f.path = duplicate(path, strlen(path));
	hints == MPI_INFO_NULL ? MPI_Info_create(&f.hints) : MPI_Info_dup(hints, &f.hints);
	if (mode & MPI_MODE_APPEND) f.position = f.shared_position = size_of(&f);
	MPI_Comm_split(comm, 0, 0, &f.comm); /* which no rank leaves before all have come */
	ADD(handle, OPEN_FILE, duplicate(&f, sizeof f));
	return MPI_SUCCESS;
}

int MPI_File_close(MPI_File *handle) {
	struct file *f = REMOVE(OPEN_FILE, *handle);
	int result = outcome(close(f->descriptor));
	if (f->mode & MPI_MODE_DELETE_ON_CLOSE) result = BY_FIRST(f->comm, unlink(f->path));
	else MPI_Barrier(f->comm);
	MPI_Comm_free(&f->comm), MPI_Info_free(&f->hints), MPI_Type_free(&f->unit), MPI_Type_free(&f->layout), free(f->path), free(f);
	*handle = MPI_FILE_NULL;
	return result;
}

int MPI_File_preallocate(MPI_File handle, MPI_Offset size) {
	struct file *f = file(handle);
	return BY_FIRST(f->comm, size > size_of(f) ? ftruncate(f->descriptor, size) : 0);
}

int MPI_File_delete(const char *path, MPI_Info hints) { return outcome(unlink(without_prefix(path))); }
int MPI_File_set_size(MPI_File handle, MPI_Offset size) { return BY_FIRST(file(handle)->comm, ftruncate(file(handle)->descriptor, size)); }
CALL(File_sync, (MPI_File handle), file(handle)) /* the other ranks have seen each write at once */
CALL(File_get_group, (MPI_File handle, MPI_Group *group), MPI_Comm_group(file(handle)->comm, group))
CALL(File_get_type_extent, (MPI_File handle, MPI_Datatype type, MPI_Aint *extent), *extent = EXTENT(type))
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
	if (displacement == MPI_DISPLACEMENT_CURRENT) MPI_File_get_byte_offset(handle, f->shared_position, &displacement);
	if (displacement < 0) stop("the program gave MPI_File_set_view a negative displacement");
	keep_type(unit), keep_type(layout), MPI_Type_free(&f->unit), MPI_Type_free(&f->layout);
	f->displacement = displacement, f->unit = unit, f->layout = layout, f->position = f->shared_position = 0)

CALL(File_get_view, (MPI_File handle, MPI_Offset *displacement, MPI_Datatype *unit, MPI_Datatype *layout, char *representation),
	struct file *f = file(handle);
	*displacement = f->displacement, *unit = keep_type(f->unit), *layout = keep_type(f->layout), strcpy(representation, "native"))

static struct access access_at(const struct file *f, MPI_Offset position, char *data, MPI_Aint bytes) {
	return (struct access){f->descriptor, f->displacement, type_of(f->layout), position * type_of(f->unit)->size, data, bytes};
}

CALL(File_get_byte_offset, (MPI_File handle, MPI_Offset position, MPI_Offset *offset), *offset = offset_in_file(access_at(file(handle), position, NULL, 1)))

static void seek(struct file *f, MPI_Offset *position, MPI_Offset offset, int whence) {
	if (whence == MPI_SEEK_END && !is_dense(type_of(f->layout))) lacks("MPI_File_seek to the end of a view with gaps");
	if (whence == MPI_SEEK_END) offset += (size_of(f) - f->displacement) / type_of(f->unit)->size;
	*position = whence == MPI_SEEK_CUR ? *position + offset : offset;
}

CALL(File_seek, (MPI_File handle, MPI_Offset offset, int whence), seek(file(handle), &file(handle)->position, offset, whence))
CALL(File_seek_shared, (MPI_File handle, MPI_Offset offset, int whence),
	struct file *f = file(handle);
	MPI_Barrier(f->comm), seek(f, &f->shared_position, offset, whence), MPI_Barrier(f->comm))
CALL(File_get_position_shared, (MPI_File handle, MPI_Offset *position), *position = file(handle)->shared_position)

/* A view with gaps takes many calls. If the file's mode refuses the lock, it refuses those too. */
static void lock_if_atomic(const struct file *f, short kind) {
	while (f->atomic && fcntl(f->descriptor, F_SETLKW, &(struct flock){.l_type = kind}) < 0 && errno == EINTR) {}
}

enum manner { WITHOUT_WAITING, BY_ITSELF, WITH_ALL };

/* Reads or writes at a position, and moves that on by all that was asked for. Only MPICH's own position stops at the end of the file, in a call that waits or is collective. */
static int move(struct file *f, bool writes, enum manner manner, MPI_Offset *position, struct data data, MPI_Status *status) {
	const struct type *t = type_of(data.type);
	MPI_Aint bytes = data.count * t->size, unit_bytes = type_of(f->unit)->size;
	char *packed = is_dense(t) ? NULL : allocate(bytes);
	if (packed && writes) pack(data.buffer, data.type, packed, bytes);
	struct access a = access_at(f, *position, packed ?: (char *)data.buffer + t->runs[0].offset, bytes);
	lock_if_atomic(f, writes ? F_WRLCK : F_RDLCK);
	MPI_Aint done = !writes ? read_view(a) : manner == WITH_ALL && !f->atomic ? write_views_together(a, f->comm) : write_view(a);
	int result = outcome(done);
	lock_if_atomic(f, F_UNLCK);
	if (packed && !writes) unpack(packed, done, data.buffer, data.type);
	free(packed);
	if (done >= 0 && bytes > 0) *position += (!IS_OPEN_MPI && manner != WITHOUT_WAITING && position == &f->position ? done : bytes) / unit_bytes;
	set_status(status, 0, 0, done > 0 ? done : 0);
	return result;
}

/* Each rank has a copy of the shared position. Only collective calls can keep those equal. */
static int move_in_order(struct file *f, bool writes, struct data data, MPI_Status *status) {
	const struct communicator *c = communicator(f->comm);
	MPI_Offset units[MAX_RANKS], at = f->shared_position;
	units[c->rank] = data.count * type_of(data.type)->size / type_of(f->unit)->size;
	MPI_Allgather(MPI_IN_PLACE, 0, MPI_OFFSET, units, 1, MPI_OFFSET, f->comm);
	EACH(c->rank) at += units[i];
	EACH(c->group.size) f->shared_position += units[i];
	return move(f, writes, BY_ITSELF, &at, data, status);
}

static MPI_Offset *shared_position(MPI_File handle, const char *call) {
	if (communicator(file(handle)->comm)->group.size > 1) stop("the program called %s for several ranks, which this MPI does not have: use the call that ends in _ordered", call);
	return &file(handle)->shared_position;
}

static int together(MPI_File handle, int result) {
	MPI_Barrier(file(handle)->comm);
	return result;
}

#define GIVEN ((struct data){(void *)buffer, count, type})
#define ALONE(name, writes, position, ...) \
	int MPI_File_##name(MPI_File handle, __VA_ARGS__, MPI_Status *status) { return move(file(handle), writes, BY_ITSELF, position, GIVEN, status); } \
	AT_ONCE(name, writes, WITHOUT_WAITING, position, __VA_ARGS__)
#define AT_ONCE(name, writes, manner, position, ...) \
	int MPI_File_i##name(MPI_File handle, __VA_ARGS__, MPI_Request *request) { \
		MPI_Status status = {0}; \
		int result = move(file(handle), writes, manner, position, GIVEN, &status); \
		finished_request(request, &status); \
		return result; \
	}
#define TOGETHER(name, access, moved, ...) \
	int MPI_File_##name(MPI_File handle, __VA_ARGS__, MPI_Status *status) { return together(handle, moved); } \
	int MPI_File_##name##_begin(MPI_File handle, __VA_ARGS__) { \
		MPI_Status *status = &file(handle)->split; \
		return together(handle, moved); \
	} \
	CALL(File_##name##_end, (MPI_File handle, access void *buffer, MPI_Status *status), if (status != MPI_STATUS_IGNORE) *status = file(handle)->split)
#define ALONE_OR_TOGETHER(name, writes, access, position, ...) \
	ALONE(name, writes, position, __VA_ARGS__) \
	AT_ONCE(name##_all, writes, BY_ITSELF, position, __VA_ARGS__) \
	TOGETHER(name##_all, access, move(file(handle), writes, WITH_ALL, position, GIVEN, status), __VA_ARGS__)
#define DATA(access) access void *buffer, int count, MPI_Datatype type
#define EVERY_FORM(verb, writes, access) \
	ALONE_OR_TOGETHER(verb, writes, access, &file(handle)->position, DATA(access)) \
	ALONE_OR_TOGETHER(verb##_at, writes, access, &at, MPI_Offset at, DATA(access)) \
	ALONE(verb##_shared, writes, shared_position(handle, __func__), DATA(access)) \
	TOGETHER(verb##_ordered, access, move_in_order(file(handle), writes, GIVEN, status), DATA(access))
EVERY_FORM(read, false, )
EVERY_FORM(write, true, const)
