/* Datatypes. */
#include "library.h"
#include <stdio.h>

/* A predefined datatype is one value or two, which an int may follow. Its number is Open MPI's for Fortran. */
static const struct predefined { MPI_Datatype handle; char name[28]; short number; struct arithmetic arithmetic; short bytes, alignment, int_offset; } predefined[] = {
#define ONE(name, number, class, bytes) {MPI_##name, "MPI_" #name, number, {SCALAR, class, bytes}, bytes, bytes}
#define TWO(name, number, form, class, bytes) {MPI_##name, "MPI_" #name, number, {form, class, bytes}, 2 * bytes, bytes}
#define AND_INT(name, number, class, bytes) {MPI_##name, "MPI_" #name, number, {WITH_INT, class, bytes}, bytes, bytes < 4 ? 4 : bytes, bytes < 4 ? 4 : bytes}
	ONE(DOUBLE, 46, FLOATING, 8), ONE(DOUBLE_PRECISION, 17, FLOATING, 8), ONE(REAL8, 15, FLOATING, 8), ONE(INT, 39, SIGNED, 4), ONE(INTEGER, 7, SIGNED, 4),
	ONE(FLOAT, 45, FLOATING, 4), ONE(REAL, 13, FLOATING, 4), ONE(BYTE, 1, UNSIGNED, 1), ONE(PACKED, 2, UNSIGNED, 1),
	ONE(CHAR, 34, SIGNED, 1), ONE(CHARACTER, 5, SIGNED, 1), ONE(UNSIGNED_CHAR, 35, UNSIGNED, 1), ONE(SIGNED_CHAR, 36, SIGNED, 1), ONE(WCHAR, 33, SIGNED, 4),
	ONE(SHORT, 37, SIGNED, 2), ONE(UNSIGNED_SHORT, 38, UNSIGNED, 2), ONE(UNSIGNED, 40, UNSIGNED, 4), ONE(LONG, 41, SIGNED, 8), ONE(UNSIGNED_LONG, 42, UNSIGNED, 8),
	ONE(LONG_LONG_INT, 43, SIGNED, 8), ONE(UNSIGNED_LONG_LONG, 44, UNSIGNED, 8), ONE(LONG_DOUBLE, 47, EXTENDED, 16),
	ONE(AINT, 66, SIGNED, 8), ONE(OFFSET, 67, SIGNED, 8), ONE(COUNT, 72, SIGNED, 8),
	ONE(INT8_T, 58, SIGNED, 1), ONE(UINT8_T, 59, UNSIGNED, 1), ONE(INT16_T, 60, SIGNED, 2), ONE(UINT16_T, 61, UNSIGNED, 2),
	ONE(INT32_T, 62, SIGNED, 4), ONE(UINT32_T, 63, UNSIGNED, 4), ONE(INT64_T, 64, SIGNED, 8), ONE(UINT64_T, 65, UNSIGNED, 8),
	ONE(LOGICAL, 6, SIGNED, 4), ONE(C_BOOL, 68, UNSIGNED, 1), ONE(CXX_BOOL, 54, UNSIGNED, 1),
	ONE(INTEGER1, 8, SIGNED, 1), ONE(INTEGER2, 9, SIGNED, 2), ONE(INTEGER4, 10, SIGNED, 4), ONE(INTEGER8, 11, SIGNED, 8), ONE(REAL4, 14, FLOATING, 4), ONE(REAL16, 16, FLOATING, 16),
	TWO(COMPLEX, 18, COMPLEX, FLOATING, 4), TWO(COMPLEX8, 19, COMPLEX, FLOATING, 4), TWO(COMPLEX16, 20, COMPLEX, FLOATING, 8),
	TWO(COMPLEX32, 21, COMPLEX, FLOATING, 16), TWO(DOUBLE_COMPLEX, 22, COMPLEX, FLOATING, 8),
	TWO(C_FLOAT_COMPLEX, 69, COMPLEX, FLOATING, 4), TWO(C_DOUBLE_COMPLEX, 70, COMPLEX, FLOATING, 8), TWO(C_LONG_DOUBLE_COMPLEX, 71, COMPLEX, EXTENDED, 16),
	TWO(CXX_FLOAT_COMPLEX, 55, COMPLEX, FLOATING, 4), TWO(CXX_DOUBLE_COMPLEX, 56, COMPLEX, FLOATING, 8), TWO(CXX_LONG_DOUBLE_COMPLEX, 57, COMPLEX, EXTENDED, 16),
	TWO(2REAL, 23, PAIR, FLOATING, 4), TWO(2DOUBLE_PRECISION, 24, PAIR, FLOATING, 8), TWO(2INTEGER, 25, PAIR, SIGNED, 4), TWO(2INT, 52, PAIR, SIGNED, 4),
	AND_INT(FLOAT_INT, 48, FLOATING, 4), AND_INT(DOUBLE_INT, 49, FLOATING, 8), AND_INT(LONG_DOUBLE_INT, 50, EXTENDED, 16),
	AND_INT(LONG_INT, 51, SIGNED, 8), AND_INT(SHORT_INT, 53, SIGNED, 2),
#ifdef OPEN_MPI
	ONE(LOGICAL1, 29, SIGNED, 1), ONE(LOGICAL2, 30, SIGNED, 2), ONE(LOGICAL4, 31, SIGNED, 4), ONE(LOGICAL8, 32, SIGNED, 8), TWO(C_COMPLEX, 69, COMPLEX, FLOATING, 4),
#endif
};

static void add_run(struct type *t, MPI_Aint offset, MPI_Aint bytes) {
	size_t n = t->run_count;
	t->size += bytes;
	if (n > 0 && t->runs[n - 1].offset + t->runs[n - 1].bytes == offset) {
		t->runs[n - 1].bytes += bytes;
		return;
	}
	bool is_full = (n & (n - 1)) == 0; /* the room is doubled at each power of two */
	if (is_full && !(t->runs = realloc(t->runs, (2 * n + 1) * sizeof *t->runs))) stop("there is no memory for a datatype");
	t->runs[t->run_count++] = (struct run){offset, bytes};
}

/* In Open MPI, bounds that were set by resizing outrank those that follow from the data. */
enum { OUTRANKS = IS_OPEN_MPI };

static void pad(struct type *t) {
	if (!(OUTRANKS && t->resized) && t->alignment > 0) t->upper += -extent_of(t) & (t->alignment - 1);
}

struct type *type_of(MPI_Datatype handle) {
	static struct type made[COUNT(predefined)];
	for (int i = 0; !is_ours((intptr_t)handle) && i < COUNT(predefined); i++) {
		const struct predefined *p = &predefined[i];
		struct type *t = &made[i];
		if (p->handle != handle) continue;
		if (t->size > 0) return t;
		*t = (struct type){.upper = p->bytes, .true_upper = p->bytes, .alignment = p->alignment, .element_bytes = p->bytes, .arithmetic = p->arithmetic, .combiner = MPI_COMBINER_NAMED};
		strcpy(t->name, p->name);
		add_run(t, 0, p->bytes);
		if (p->int_offset) add_run(t, p->int_offset, sizeof(int)), t->true_upper = t->upper = p->int_offset + sizeof(int), t->element_bytes = t->size, pad(t);
#ifndef OPEN_MPI
		if (p->int_offset || p->arithmetic.form == PAIR) t->element_bytes /= 2; /* MPICH counts both halves of a pair, such as MPI_2INT */
#endif
		return t;
	}
	return FIND(DATATYPE, handle);
}

MPI_Datatype keep_type(MPI_Datatype handle) {
	type_of(handle)->users++;
	return handle;
}

int MPI_Type_free(MPI_Datatype *handle) {
	struct type *t = type_of(*handle);
	if (is_ours((intptr_t)*handle) && --t->users == 0) {
		for (int i = 0; i < t->type_count; i++) MPI_Type_free(&t->types[i]);
		free(t->runs), free(t->integers), free(t->addresses), free(t->types), free(REMOVE(DATATYPE, *handle));
	}
	*handle = MPI_DATATYPE_NULL;
	return MPI_SUCCESS;
}

/* Starts an empty datatype. It keeps the arguments that it is made from, for MPI_Type_get_contents. */
static struct type *begin(MPI_Datatype *handle, int combiner, int address_count, const MPI_Aint addresses[], int type_count, const MPI_Datatype types[]) {
	struct type *t = allocate(sizeof *t);
	t->combiner = combiner, t->users = 1;
	t->address_count = address_count, t->addresses = duplicate(addresses, address_count * sizeof *addresses);
	t->type_count = type_count, t->types = duplicate(types, type_count * sizeof *types);
	for (int i = 0; i < type_count; i++) keep_type(types[i]);
	ADD(handle, DATATYPE, t);
	return t;
}

static void keep_integers(struct type *t, int count, const int integers[]) {
	if (!(t->integers = realloc(t->integers, (t->integer_count + count + 1) * sizeof(int)))) stop("there is no memory for a datatype");
	memcpy(t->integers + t->integer_count, integers, count * sizeof(int));
	t->integer_count += count;
}
#define KEEP(t, ...) keep_integers(t, COUNT(((int[]){__VA_ARGS__})), (int[]){__VA_ARGS__})

/* Whether a block counts for the bounds. For one that holds no data, each library has its own rules. */
static bool has_a_place(int combiner, MPI_Aint count, const struct type *old) {
	switch (combiner) {
	case MPI_COMBINER_CONTIGUOUS: case MPI_COMBINER_INDEXED: case MPI_COMBINER_HINDEXED:
		return count > 0 && old->size > 0;
	case MPI_COMBINER_VECTOR: case MPI_COMBINER_HVECTOR: case MPI_COMBINER_INDEXED_BLOCK: case MPI_COMBINER_HINDEXED_BLOCK:
		return IS_OPEN_MPI ? count > 0 : old->size > 0;
	}
	return count > 0;
}

/* Widens the bounds for count copies of a datatype. */
static void add_bounds(struct type *t, MPI_Aint offset, MPI_Aint count, const struct type *old) {
	MPI_Aint span = (count - 1) * extent_of(old);
	MPI_Aint lower = offset + old->lower + (extent_of(old) < 0 ? span : 0), upper = offset + old->upper + (extent_of(old) > 0 ? span : 0);
	bool is_first = (OUTRANKS && old->resized > t->resized) || !t->has_bounds, counts = !OUTRANKS || old->resized >= t->resized;
	if (is_first || (counts && lower < t->lower)) t->lower = lower;
	if (is_first || (counts && upper > t->upper)) t->upper = upper;
	t->resized |= old->resized, t->has_bounds = true;
	if (old->alignment > t->alignment) t->alignment = old->alignment;
}

static void add_true_bounds(struct type *t, MPI_Aint offset, MPI_Aint count, const struct type *old) {
	MPI_Aint span = (count - 1) * extent_of(old);
	MPI_Aint lower = offset + old->true_lower + (extent_of(old) < 0 ? span : 0), upper = offset + old->true_upper + (extent_of(old) > 0 ? span : 0);
	if (!t->has_true_bounds || lower < t->true_lower) t->true_lower = lower;
	if (!t->has_true_bounds || upper > t->true_upper) t->true_upper = upper;
	t->has_true_bounds = true;
}

/* Adds count copies of a datatype, one after the other, from an offset in bytes. */
static void add_block(struct type *t, MPI_Aint offset, MPI_Aint count, MPI_Datatype handle) {
	const struct type *old = type_of(handle);
	if (has_a_place(t->combiner, count, old)) add_bounds(t, offset, count, old);
	if (IS_OPEN_MPI ? count > 0 && old->size > 0 : has_a_place(t->combiner, count, old)) add_true_bounds(t, offset, count, old);
	if (count <= 0 || old->size == 0) return;
	t->element_bytes = t->size == 0 || t->element_bytes == old->element_bytes ? old->element_bytes : 0;
	if (is_dense(old)) return add_run(t, offset + old->runs[0].offset, count * old->size);
	for (MPI_Aint i = 0; i < count; i++)
		for (size_t r = 0; r < old->run_count; r++) add_run(t, offset + i * extent_of(old) + old->runs[r].offset, old->runs[r].bytes);
}

/* Open MPI rounds the extent up after each block. MPICH does so only for a struct of several types. */
static void add_padded(struct type *t, MPI_Aint offset, MPI_Aint count, MPI_Datatype handle) {
	add_block(t, offset, count, handle);
	if (IS_OPEN_MPI) pad(t);
}

/* To MPICH, a duplicate or a row of one is no other type. */
static MPI_Datatype original(MPI_Datatype handle) {
	const struct type *t = type_of(handle);
	return t->combiner == MPI_COMBINER_DUP || (t->combiner == MPI_COMBINER_CONTIGUOUS && t->integers[0] == 1) ? original(t->types[0]) : handle;
}

static void resize(struct type *t, MPI_Aint lower, MPI_Aint extent) { t->lower = lower, t->upper = lower + extent, t->resized = true; }

/* Open MPI takes a stride of -1 byte for none. Its answer is then a fault, and the standard's is not the one at home. */
static void check_stride(int n, MPI_Aint bytes, MPI_Aint block_bytes) {
	if (IS_OPEN_MPI && n > 1 && bytes == -1 && block_bytes > 0) stop("the program made a vector with a stride of -1 byte, which Open MPI lays out wrongly: use MPI_Type_create_hindexed");
}

CALL(Type_dup, (MPI_Datatype old, MPI_Datatype *to), add_block(begin(to, MPI_COMBINER_DUP, 0, NULL, 1, &old), 0, 1, old))
CALL(Type_contiguous, (int n, MPI_Datatype old, MPI_Datatype *to),
	struct type *t = begin(to, MPI_COMBINER_CONTIGUOUS, 0, NULL, 1, &old);
	KEEP(t, n), add_block(t, 0, n, old))
CALL(Type_vector, (int n, int length, int stride, MPI_Datatype old, MPI_Datatype *to),
	struct type *t = begin(to, MPI_COMBINER_VECTOR, 0, NULL, 1, &old);
	KEEP(t, n, length, stride), check_stride(n, EXTENT(old) * stride, length * type_of(old)->size);
	EACH(n) add_block(t, EXTENT(old) * stride * i, length, old))
CALL(Type_create_hvector, (int n, int length, MPI_Aint stride, MPI_Datatype old, MPI_Datatype *to),
	struct type *t = begin(to, MPI_COMBINER_HVECTOR, 1, &stride, 1, &old);
	KEEP(t, n, length), check_stride(n, stride, length * type_of(old)->size);
	EACH(n) (i == n - 1 ? add_padded : add_block)(t, stride * i, length, old))
CALL(Type_indexed, (int n, const int lengths[], const int at[], MPI_Datatype old, MPI_Datatype *to),
	struct type *t = begin(to, MPI_COMBINER_INDEXED, 0, NULL, 1, &old);
	KEEP(t, n), keep_integers(t, n, lengths), keep_integers(t, n, at);
	EACH(n) add_block(t, EXTENT(old) * at[i], lengths[i], old))
CALL(Type_create_hindexed, (int n, const int lengths[], const MPI_Aint at[], MPI_Datatype old, MPI_Datatype *to),
	struct type *t = begin(to, MPI_COMBINER_HINDEXED, n, at, 1, &old);
	KEEP(t, n), keep_integers(t, n, lengths);
	EACH(n) add_padded(t, at[i], lengths[i], old))
CALL(Type_create_indexed_block, (int n, int length, const int at[], MPI_Datatype old, MPI_Datatype *to),
	struct type *t = begin(to, MPI_COMBINER_INDEXED_BLOCK, 0, NULL, 1, &old);
	KEEP(t, n, length), keep_integers(t, n, at);
	EACH(n) add_block(t, EXTENT(old) * at[i], length, old))
CALL(Type_create_hindexed_block, (int n, int length, const MPI_Aint at[], MPI_Datatype old, MPI_Datatype *to),
	struct type *t = begin(to, MPI_COMBINER_HINDEXED_BLOCK, n, at, 1, &old);
	KEEP(t, n, length);
	EACH(n) add_padded(t, at[i], length, old))
CALL(Type_create_struct, (int n, const int lengths[], const MPI_Aint at[], const MPI_Datatype old[], MPI_Datatype *to),
	struct type *t = begin(to, MPI_COMBINER_STRUCT, n, at, n, old);
	KEEP(t, n), keep_integers(t, n, lengths);
	EACH(n) add_padded(t, at[i], lengths[i], old[i]);
	EACH(n) if (original(old[i]) != original(old[0])) pad(t);
	if (!IS_OPEN_MPI && t->size == 0) t->lower = t->upper = t->true_lower = t->true_upper = 0)
CALL(Type_create_resized, (MPI_Datatype old, MPI_Aint lower, MPI_Aint extent, MPI_Datatype *to),
	struct type *t = begin(to, MPI_COMBINER_RESIZED, 2, (MPI_Aint[]){lower, extent}, 1, &old);
	add_block(t, 0, 1, old), resize(t, lower, extent))

int MPI_Type_create_subarray(int n, const int sizes[], const int parts[], const int starts[], int order, MPI_Datatype old, MPI_Datatype *to) {
	struct type *t = begin(to, MPI_COMBINER_SUBARRAY, 0, NULL, 1, &old);
	KEEP(t, n), keep_integers(t, n, sizes), keep_integers(t, n, parts), keep_integers(t, n, starts), KEEP(t, order);
	int fastest = order == MPI_ORDER_C ? n - 1 : 0, to_slower = order == MPI_ORDER_C ? -1 : 1;
	MPI_Aint rows = 1, extent = EXTENT(old);
	EACH(n) rows *= i == fastest ? 1 : parts[i], extent *= sizes[i];
	for (MPI_Aint row = 0; row < rows; row++) {
		MPI_Aint offset = starts[fastest], stride = sizes[fastest], rest = row;
		for (int d = fastest + to_slower; d >= 0 && d < n; d += to_slower)
			offset += (starts[d] + rest % parts[d]) * stride, rest /= parts[d], stride *= sizes[d];
		add_block(t, offset * EXTENT(old), parts[fastest], old);
	}
	resize(t, 0, extent);
	return MPI_SUCCESS;
}

/* One dimension of a distributed array. Of each period, our rank has a block that begins at first. */
struct dimension { MPI_Aint size, first, block, period, stride_bytes; };

/* The dimensions go from the slowest to the fastest. */
static void add_distributed(struct type *t, MPI_Aint offset, const struct dimension *d, int left, MPI_Datatype old) {
	for (MPI_Aint start = d->first; start < d->size; start += d->period) {
		MPI_Aint length = d->size - start < d->block ? d->size - start : d->block;
		if (left == 1) add_block(t, offset + start * d->stride_bytes, length, old);
		else EACH(length) add_distributed(t, offset + (start + i) * d->stride_bytes, d + 1, left - 1, old);
	}
}

int MPI_Type_create_darray(int ranks, int rank, int n, const int sizes[], const int ways[], const int blocks[], const int grid[], int order, MPI_Datatype old, MPI_Datatype *to) {
	struct type *t = begin(to, MPI_COMBINER_DARRAY, 0, NULL, 1, &old);
	KEEP(t, ranks, rank, n), keep_integers(t, n, sizes), keep_integers(t, n, ways), keep_integers(t, n, blocks), keep_integers(t, n, grid), KEEP(t, order);
	struct dimension dimensions[n];
	EACH(n) {
		ranks /= grid[i];
		MPI_Aint block = ways[i] == MPI_DISTRIBUTE_CYCLIC ? 1 : (sizes[i] + grid[i] - 1) / grid[i];
		if (ways[i] != MPI_DISTRIBUTE_NONE && blocks[i] != MPI_DISTRIBUTE_DFLT_DARG) block = blocks[i];
		dimensions[order == MPI_ORDER_C ? i : n - 1 - i] = (struct dimension){sizes[i], rank / ranks % grid[i] * block, block, grid[i] * block};
	}
	MPI_Aint extent = EXTENT(old);
	for (int i = n - 1; i >= 0; i--) dimensions[i].stride_bytes = extent, extent *= dimensions[i].size;
	add_distributed(t, 0, dimensions, n, old), resize(t, 0, extent);
	return MPI_SUCCESS;
}

CALL(Type_commit, (MPI_Datatype *type), type_of(*type))
CALL(Type_size, (MPI_Datatype type, int *size), *size = type_of(type)->size > INT32_MAX ? MPI_UNDEFINED : type_of(type)->size)
CALL(Type_size_x, (MPI_Datatype type, MPI_Count *size), *size = type_of(type)->size)
CALL(Type_extent, (MPI_Datatype type, MPI_Aint *extent), *extent = EXTENT(type))
CALL(Type_get_extent, (MPI_Datatype type, MPI_Aint *lower, MPI_Aint *extent), *lower = type_of(type)->lower, *extent = EXTENT(type))
CALL(Type_get_extent_x, (MPI_Datatype type, MPI_Count *lower, MPI_Count *extent), *lower = type_of(type)->lower, *extent = EXTENT(type))
CALL(Type_get_true_extent_x, (MPI_Datatype type, MPI_Count *lower, MPI_Count *extent),
	const struct type *t = type_of(type);
	*lower = t->true_lower, *extent = t->true_upper - t->true_lower)
CALL(Type_get_true_extent, (MPI_Datatype type, MPI_Aint *lower, MPI_Aint *extent), MPI_Type_get_true_extent_x(type, (MPI_Count *)lower, (MPI_Count *)extent))
CALL(Type_get_envelope, (MPI_Datatype type, int *integers, int *addresses, int *types, int *combiner),
	const struct type *t = type_of(type);
	*integers = t->integer_count, *addresses = t->address_count, *types = t->type_count, *combiner = t->combiner)
CALL(Type_get_contents, (MPI_Datatype type, int integer_room, int address_room, int type_room, int integers[], MPI_Aint addresses[], MPI_Datatype types[]),
	const struct type *t = type_of(type);
	EACH(t->integer_count) integers[i] = t->integers[i];
	EACH(t->address_count) addresses[i] = t->addresses[i];
	EACH(t->type_count) types[i] = keep_type(t->types[i]))
CALL(Type_set_name, (MPI_Datatype type, const char *name), snprintf(type_of(type)->name, MPI_MAX_OBJECT_NAME, "%s", name))
CALL(Type_get_name, (MPI_Datatype type, char *name, int *length), put_text(name, length, type_of(type)->name))
CALL(Get_address, (const void *place, MPI_Aint *address), *address = (MPI_Aint)place)
CALL(Address, (void *place, MPI_Aint *address), *address = (MPI_Aint)place)

#ifndef OPEN_MPI /* which has macros for the first two, and has removed the others */
MPI_Aint MPI_Aint_add(MPI_Aint a, MPI_Aint b) { return a + b; }
MPI_Aint MPI_Aint_diff(MPI_Aint a, MPI_Aint b) { return a - b; }
CALL(Type_hvector, (int n, int length, MPI_Aint stride, MPI_Datatype old, MPI_Datatype *to), MPI_Type_create_hvector(n, length, stride, old, to))
CALL(Type_hindexed, (int n, int lengths[], MPI_Aint at[], MPI_Datatype old, MPI_Datatype *to), MPI_Type_create_hindexed(n, lengths, at, old, to))
CALL(Type_struct, (int n, int lengths[], MPI_Aint at[], MPI_Datatype old[], MPI_Datatype *to), MPI_Type_create_struct(n, lengths, at, old, to))
#endif

CALL(Type_match_size, (int class, int bytes, MPI_Datatype *type),
	const char *name = class == MPI_TYPECLASS_REAL ? "REAL" : class == MPI_TYPECLASS_INTEGER ? "INTEGER" : "COMPLEX";
	char wanted[sizeof predefined->name];
	snprintf(wanted, sizeof wanted, "MPI_%s%d", name, bytes);
	EACH(COUNT(predefined)) if (!strcmp(predefined[i].name, wanted)) return *type = predefined[i].handle, MPI_SUCCESS;
	stop("there is no datatype %s", wanted))

#ifdef OPEN_MPI
MPI_Datatype MPI_Type_f2c(MPI_Fint n) {
	EACH(COUNT(predefined)) if (predefined[i].number == n) return predefined[i].handle;
	return n == 0 ? MPI_DATATYPE_NULL : (MPI_Datatype)(intptr_t)n;
}

MPI_Fint MPI_Type_c2f(MPI_Datatype handle) {
	EACH(COUNT(predefined)) if (predefined[i].handle == handle) return predefined[i].number;
	return handle == MPI_DATATYPE_NULL ? 0 : (intptr_t)handle;
}
#endif
