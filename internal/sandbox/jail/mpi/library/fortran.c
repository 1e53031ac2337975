/* Open MPI's binding for mpif.h and "use mpi", on which its own library for mpi_f08 is built. The real one reads
 * the insides of Open MPI's objects, so it cannot be kept. MPICH's calls only the C interface, and is kept.
 *
 * Fortran passes every argument by address, then the error's, then the lengths of the strings.
 * A call is described by a letter for each argument, which says how to make the C argument of it:
 *
 *   i  an integer                 a  an address or offset, of 8 bytes      p  an address, as it is
 *   b  a buffer                   s  a status, or an array of them         0  no argument in Fortran, and NULL in C
 *   z  a string to read           Z  a string to write                     x  an index, which counts from 1
 *   X  as many indexes as the argument before says                         #  the next array has a handle for each rank
 *   c g t o r n e f w m  a communicator, group, datatype, operation, request, info, error handler, file, window or message
 *   capitals of those  such a handle that the call may change
 *   *  the next is an array of as many handles as the first argument says */
#include "library.h"
#include <stdarg.h>

extern int mpi_fortran_bottom_, mpi_fortran_in_place_, mpi_fortran_status_ignore_, mpi_fortran_statuses_ignore_;

enum { MAX_ARGUMENTS = 13, MAX_STRING = 4096, FOR_EACH_RANK = -2 };

#define KINDS(X) X('c', Comm) X('g', Group) X('t', Type) X('o', Op) X('r', Request) X('n', Info) X('e', Errhandler) X('f', File) X('w', Win) X('m', Message)
#define LOWER(letter) ((letter) | 0x20)

static void *handle_in_c(char kind, int number) {
#define TO_C(letter, Kind) if (LOWER(kind) == letter) return MPI_##Kind##_f2c(number);
	KINDS(TO_C)
	abort();
}

static int handle_in_fortran(char kind, void *handle) {
#define TO_FORTRAN(letter, Kind) if (LOWER(kind) == letter) return MPI_##Kind##_c2f(handle);
	KINDS(TO_FORTRAN)
	abort();
}

static char *string_in_c(const char *text, int length) {
	while (length > 0 && text[length - 1] == ' ') length--;
	while (length > 0 && *text == ' ') text++, length--;
	return memcpy(calloc(1, length + 1), text, length);
}

struct argument {
	char letter;
	int *given;   /* by Fortran */
	int length;   /* of a string or an array of handles, and otherwise -1 */
	void *handle; /* one that the call may change */
	void *in_c;
};

static void convert(struct argument *a) {
	switch (a->letter) {
	case 'i': a->in_c = (void *)(intptr_t)*a->given; return;
	case 'a': a->in_c = *(void **)a->given; return;
	case '0': case 'p': case 'x': case 'X': a->in_c = a->given; return;
	case 'b': a->in_c = a->given == &mpi_fortran_in_place_ ? MPI_IN_PLACE : a->given == &mpi_fortran_bottom_ ? MPI_BOTTOM : a->given; return;
	case 's': a->in_c = a->given == &mpi_fortran_status_ignore_ || a->given == &mpi_fortran_statuses_ignore_ ? NULL : a->given; return;
	case 'z': a->in_c = string_in_c((char *)a->given, a->length); return;
	case 'Z': a->in_c = calloc(1, MAX_STRING); return;
	}
	if (a->length >= 0) {
		void **handles = a->in_c = calloc(a->length + 1, sizeof *handles);
		for (int i = 0; i < a->length; i++) handles[i] = handle_in_c(a->letter, a->given[i]);
		return;
	}
	a->handle = handle_in_c(a->letter, *a->given);
	a->in_c = a->letter == LOWER(a->letter) ? a->handle : &a->handle;
}

static void convert_back(struct argument *a) {
	bool may_change = a->letter != LOWER(a->letter);
	if (a->letter == 'x') {
		*a->given += *a->given != MPI_UNDEFINED;
	} else if (a->letter == 'X') {
		for (int i = 0; i < *a[-1].given; i++) a->given[i]++;
	} else if (a->letter == 'Z') {
		memcpy(memset(a->given, ' ', a->length), a->in_c, strnlen(a->in_c, a->length));
	} else if (may_change && a->length < 0) {
		*a->given = handle_in_fortran(a->letter, a->handle);
	} else if (may_change) {
		for (int i = 0; i < a->length; i++) a->given[i] = handle_in_fortran(a->letter, ((void **)a->in_c)[i]);
	}
	if (a->length >= 0) free(a->in_c);
}

static int count_peers(MPI_Comm comm) {
	int is_inter, count;
	MPI_Comm_test_inter(comm, &is_inter), (is_inter ? MPI_Comm_remote_size : MPI_Comm_size)(comm, &count);
	return count;
}

/* On x86-64, integers and addresses are passed alike, and a function ignores arguments beyond its own. */
static void call(int (*function)(), const char *letters, void *first, va_list rest) {
	struct argument a[MAX_ARGUMENTS];
	char kinds[MAX_ARGUMENTS + 1] = "";
	int count = 0;
	void *next = first, *c[MAX_ARGUMENTS] = {0};
	for (; *letters; letters++, count++) {
		int length = *letters == '*' ? *a[0].given : *letters == '#' ? FOR_EACH_RANK : -1;
		if (length != -1) letters++;
		a[count] = (struct argument){kinds[count] = *letters, *letters == '0' ? NULL : next, length};
		if (*letters != '0') next = va_arg(rest, void *);
	}
	int *error = next;
	for (int i = 0; i < count; i++) {
		if (LOWER(a[i].letter) == 'z') a[i].length = va_arg(rest, int);
		if (a[i].length == FOR_EACH_RANK) a[i].length = count_peers(MPI_Comm_f2c(*a[strchr(kinds, 'c') - kinds].given));
		convert(&a[i]), c[i] = a[i].in_c;
	}
	int result = function(c[0], c[1], c[2], c[3], c[4], c[5], c[6], c[7], c[8], c[9], c[10], c[11], c[12]);
	for (int i = 0; i < count; i++) convert_back(&a[i]);
	if (error) *error = result;
}

/* Package mpi gives Fortran_Name all the spellings that compilers use. */
#define F(Name, letters) \
	void Fortran_##Name(void *first, ...) { \
		va_list rest; \
		va_start(rest, first); \
		call((int (*)())MPI_##Name, letters, first, rest); \
		va_end(rest); \
	}
#define WITH_REQUEST(Name, name, letters) F(Name, letters) F(I##name, letters "R")
#define SEND(Name, name) WITH_REQUEST(Name, name, "bitiic") F(Name##_init, "bitiicR")
#define ACCESS(Name, name, letters) F(Name, letters) F(R##name, letters "R")
#define MOVE(name, letters) F(File_##name, letters "s") F(File_i##name, letters "R")
#define SPLIT(name, letters) F(File_##name##_begin, letters) F(File_##name##_end, "fbs")
#define EVERY_MOVE(verb) \
	MOVE(verb, "fbit") MOVE(verb##_all, "fbit") MOVE(verb##_at, "fabit") MOVE(verb##_at_all, "fabit") MOVE(verb##_shared, "fbit") F(File_##verb##_ordered, "fbits") \
	SPLIT(verb##_all, "fbit") SPLIT(verb##_at_all, "fabit") SPLIT(verb##_ordered, "fbit")

F(Init, "00") F(Init_thread, "00ip") F(Initialized, "p") F(Query_thread, "p") F(Is_thread_main, "p") F(Finalize, "") F(Finalized, "p") F(Abort, "ci")
F(Get_version, "pp") F(Get_library_version, "Zp") F(Get_processor_name, "Zp") F(Alloc_mem, "anp") F(Free_mem, "p")
F(Op_free, "O") F(Op_commutative, "op") F(Reduce_local, "bbito") F(Comm_create_errhandler, "pE") F(Errhandler_free, "E") F(Error_class, "ip") F(Error_string, "iZp")
F(Info_create, "N") F(Info_set, "nzz") F(Info_get_valuelen, "nzpp") F(Info_get_nkeys, "np") F(Info_get_nthkey, "niZ")
F(Info_delete, "nz") F(Info_dup, "nN") F(Info_free, "N")

F(Comm_group, "cG") F(Group_size, "gp") F(Group_rank, "gp") F(Group_incl, "gipG") F(Group_excl, "gipG") F(Group_range_incl, "gipG") F(Group_range_excl, "gipG")
F(Group_union, "ggG") F(Group_intersection, "ggG") F(Group_difference, "ggG") F(Group_compare, "ggp") F(Group_translate_ranks, "gipgp") F(Group_free, "G")
F(Comm_rank, "cp") F(Comm_size, "cp") F(Comm_test_inter, "cp") F(Comm_get_parent, "C") F(Comm_compare, "ccp") F(Comm_create, "cgC") F(Comm_create_group, "cgiC")
F(Comm_split, "ciiC") F(Comm_split_type, "ciinC") F(Comm_dup, "cC") F(Comm_dup_with_info, "cnC") F(Comm_idup, "cCR") F(Comm_free, "C")
F(Comm_set_name, "cz") F(Comm_get_name, "cZp") F(Comm_set_errhandler, "ce") F(Comm_get_errhandler, "cE") F(Errhandler_set, "ce") F(Comm_set_info, "cn") F(Comm_get_info, "cN")
F(Intercomm_create, "ciciiC") F(Intercomm_merge, "ciC") F(Comm_remote_size, "cp") F(Comm_remote_group, "cG")
F(Dims_create, "iip") F(Cart_create, "cippiC") F(Cart_sub, "cpC") F(Topo_test, "cp") F(Cartdim_get, "cp") F(Cart_coords, "ciip") F(Cart_get, "cippp")
F(Cart_map, "cippp") F(Cart_rank, "cpp") F(Cart_shift, "ciipp")
F(Win_create, "paincW") F(Win_allocate, "aincpW") F(Win_allocate_shared, "aincpW") F(Win_shared_query, "wippp") F(Win_free, "W")
F(Win_create_dynamic, "ncW") F(Win_attach, "wba") F(Win_detach, "wb") F(Win_get_group, "wG") F(Win_set_name, "wz") F(Win_get_name, "wZp") F(Win_set_info, "wn") F(Win_get_info, "wN")
F(Win_create_errhandler, "pE") F(Win_set_errhandler, "we") F(Win_get_errhandler, "wE")
ACCESS(Put, put, "bitiaitw") ACCESS(Get, get, "bitiaitw") ACCESS(Accumulate, accumulate, "bitiaitow") ACCESS(Get_accumulate, get_accumulate, "bitbitiaitow")
F(Fetch_and_op, "bbtiaow") F(Compare_and_swap, "bbbtiaw") F(Win_post, "giw") F(Win_start, "giw") F(Win_complete, "w") F(Win_wait, "w") F(Win_test, "wp")
F(Win_flush_local, "iw") F(Win_flush_local_all, "w")
F(Win_fence, "iw") F(Win_lock, "iiiw") F(Win_unlock, "iw") F(Win_lock_all, "iw") F(Win_unlock_all, "w") F(Win_flush, "iw") F(Win_flush_all, "w") F(Win_sync, "w")

F(Type_dup, "tT") F(Type_contiguous, "itT") F(Type_vector, "iiitT") F(Type_create_hvector, "iiatT") F(Type_indexed, "ipptT") F(Type_create_hindexed, "ipptT")
F(Type_create_indexed_block, "iiptT") F(Type_create_hindexed_block, "iiptT") F(Type_create_struct, "ipp*tT") F(Type_create_resized, "taaT")
F(Type_create_subarray, "ipppitT") F(Type_commit, "T") F(Type_free, "T") F(Type_size, "tp") F(Type_size_x, "tp") F(Type_get_extent, "tpp") F(Type_get_extent_x, "tpp")
F(Type_get_true_extent, "tpp") F(Type_get_true_extent_x, "tpp") F(Type_get_envelope, "tpppp") F(Type_set_name, "tz") F(Type_get_name, "tZp") F(Type_match_size, "iiT")
F(Type_create_darray, "iiippppitT") F(Get_address, "bp") F(Pack_size, "itcp") F(Pack, "bitpipc") F(Unpack, "pipbitc")

SEND(Send, send) SEND(Bsend, bsend) SEND(Rsend, rsend) SEND(Ssend, ssend)
F(Recv, "bitiics") F(Irecv, "bitiicR") F(Recv_init, "bitiicR") F(Sendrecv, "bitiibitiics") F(Sendrecv_replace, "bitiiiics") F(Buffer_attach, "pi")
F(Start, "R") F(Startall, "i*R") F(Probe, "iics") F(Iprobe, "iicps") F(Request_free, "R") F(Cancel, "R") F(Request_get_status, "rps")
F(Test, "Rps") F(Testall, "i*Rps") F(Testany, "i*Rxps") F(Testsome, "i*RpXs") F(Wait, "Rs") F(Waitall, "i*Rs") F(Waitany, "i*Rxs") F(Waitsome, "i*RpXs")
F(Mprobe, "iicMs") F(Improbe, "iicpMs") F(Mrecv, "bitMs") F(Imrecv, "bitMR") F(Get_count, "stp") F(Get_elements, "stp") F(Test_cancelled, "sp")

WITH_REQUEST(Barrier, barrier, "c") WITH_REQUEST(Bcast, bcast, "bitic") WITH_REQUEST(Reduce, reduce, "bbitoic") WITH_REQUEST(Allreduce, allreduce, "bbitoc")
WITH_REQUEST(Scan, scan, "bbitoc") WITH_REQUEST(Exscan, exscan, "bbitoc") WITH_REQUEST(Reduce_scatter_block, reduce_scatter_block, "bbitoc")
WITH_REQUEST(Reduce_scatter, reduce_scatter, "bbptoc") WITH_REQUEST(Gather, gather, "bitbitic") WITH_REQUEST(Scatter, scatter, "bitbitic")
WITH_REQUEST(Allgather, allgather, "bitbitc") WITH_REQUEST(Alltoall, alltoall, "bitbitc") WITH_REQUEST(Gatherv, gatherv, "bitbpptic")
WITH_REQUEST(Allgatherv, allgatherv, "bitbpptc") WITH_REQUEST(Scatterv, scatterv, "bpptbitic") WITH_REQUEST(Alltoallv, alltoallv, "bpptbpptc")
WITH_REQUEST(Alltoallw, alltoallw, "bpp#tbpp#tc")

F(File_open, "czinF") F(File_close, "F") F(File_delete, "zn") F(File_sync, "f") F(File_set_size, "fa") F(File_preallocate, "fa") F(File_get_size, "fp")
F(File_get_amode, "fp") F(File_get_info, "fN") F(File_set_info, "fn") F(File_set_atomicity, "fi") F(File_get_atomicity, "fp") F(File_get_position, "fp")
F(File_set_errhandler, "fe") F(File_get_errhandler, "fE") F(File_set_view, "fattzn") F(File_seek, "fai") F(File_seek_shared, "fai") F(File_get_position_shared, "fp")
F(File_get_view, "fpTTZ") F(File_get_byte_offset, "fap") F(File_get_group, "fG") F(File_get_type_extent, "ftp") EVERY_MOVE(read) EVERY_MOVE(write)

/* These follow no pattern. */
double Fortran_Wtime(void) { return MPI_Wtime(); }
double Fortran_Wtick(void) { return MPI_Wtick(); }
MPI_Aint Fortran_Aint_add(MPI_Aint *a, MPI_Aint *b) { return *a + *b; }
MPI_Aint Fortran_Aint_diff(MPI_Aint *a, MPI_Aint *b) { return *a - *b; }
void Fortran_F_sync_reg(void) {}
void Fortran_Pcontrol(void) {}

void Fortran_Op_create(MPI_User_function *function, int *commutes, int *op, int *error) {
	*op = twinstep_fortran_operation(function, *commutes), *error = MPI_SUCCESS;
}

/* It leaves the value alone if the key is missing. A program may have put its default there. */
void Fortran_Info_get(int *info, char *key, int *room, char *value, int *found, int *error, int key_length, int value_length) {
	char *key_in_c = string_in_c(key, key_length), *value_in_c = calloc(1, *room + 1);
	*error = MPI_Info_get(MPI_Info_f2c(*info), key_in_c, *room, value_in_c, found);
	if (*found) memcpy(memset(value, ' ', value_length), value_in_c, strnlen(value_in_c, value_length));
	free(key_in_c), free(value_in_c);
}

void Fortran_Buffer_detach(void *unused, int *bytes, int *error) { *error = MPI_Buffer_detach(&unused, bytes); }

/* Fortran can make no key here, so only the predefined attributes exist. It gets their values, and not their addresses. */
void Fortran_Comm_get_attr(int *comm, int *key, MPI_Aint *value, int *found, int *error) {
	int *attribute;
	*error = MPI_Comm_get_attr(MPI_Comm_f2c(*comm), *key, &attribute, found);
	if (*found) *value = *attribute;
}

void Fortran_Win_get_attr(int *win, int *key, MPI_Aint *value, int *found, int *error) {
	twinstep_fortran_window_attribute(MPI_Win_f2c(*win), *key, value), *found = true, *error = MPI_SUCCESS;
}

void Fortran_Attr_get(int *comm, int *key, int *value, int *found, int *error) {
	MPI_Aint wide = *value;
	Fortran_Comm_get_attr(comm, key, &wide, found, error), *value = wide;
}

/* MPI-1 gives offsets as default integers. MPI-3 has removed these calls, but MITgcm makes them. */
static MPI_Aint *widened(int count, const int narrow[]) {
	MPI_Aint *wide = calloc(count + 1, sizeof *wide);
	for (int i = 0; i < count; i++) wide[i] = narrow[i];
	return wide;
}

void Fortran_Type_hvector(int *count, int *length, int *stride, int *old, int *to, int *error) {
	Fortran_Type_create_hvector(count, length, &(MPI_Aint){*stride}, old, to, error);
}

void Fortran_Type_hindexed(int *count, int *lengths, int *offsets, int *old, int *to, int *error) {
	MPI_Aint *wide = widened(*count, offsets);
	Fortran_Type_create_hindexed(count, lengths, wide, old, to, error), free(wide);
}

void Fortran_Type_struct(int *count, int *lengths, int *offsets, int *old, int *to, int *error) {
	MPI_Aint *wide = widened(*count, offsets);
	Fortran_Type_create_struct(count, lengths, wide, old, to, error), free(wide);
}

#define BOUND(Name, value) \
	void Fortran_Type_##Name(int *type, int *to, int *error) { \
		MPI_Aint lower, extent; \
		Fortran_Type_get_extent(type, &lower, &extent, error), *to = value; \
	}
BOUND(extent, extent) BOUND(lb, lower) BOUND(ub, lower + extent)

void Fortran_Address(void *place, int *to, int *error) {
	MPI_Aint address;
	Fortran_Get_address(place, &address, error), *to = address;
}
