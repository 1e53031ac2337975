/* The operations of reductions. */
#include "library.h"

struct operation operation_of(MPI_Op handle) {
	return is_ours((intptr_t)handle) ? *(struct operation *)FIND(OPERATION, handle) : (struct operation){handle, .commutes = true};
}

static void add_operation(struct operation o, MPI_Op *handle) { ADD(handle, OPERATION, duplicate(&o, sizeof o)); }

CALL(Op_create, (MPI_User_function *function, int commutes, MPI_Op *op), add_operation((struct operation){MPI_OP_NULL, function, commutes}, op))
CALL(Op_free, (MPI_Op *op), free(REMOVE(OPERATION, *op)); *op = MPI_OP_NULL)
CALL(Op_commutative, (MPI_Op op, int *commutes), *commutes = operation_of(op).commutes)

MPI_Fint twinstep_fortran_operation(MPI_User_function *function, int commutes) {
	MPI_Op op;
	add_operation((struct operation){MPI_OP_NULL, function, commutes, IN_FORTRAN}, &op);
	return MPI_Op_c2f(op);
}

#ifndef OPEN_MPI
/* The Fortran binding of MPICH 5 uses these. The state is never freed, since a reduction may outlive its operation. */
int MPIR_fortran_false = 0, MPIR_fortran_true = 1;

int MPIX_Op_create_x(void (*function)(), void (*free_state)(void *), int commutes, void *state, MPI_Op *op) {
	add_operation((struct operation){MPI_OP_NULL, function, commutes, WITH_STATE, state}, op);
	return MPI_SUCCESS;
}
#endif

/* Each of these returns if it is the operation. */
#define ON(name, result) \
	if (op == MPI_##name) { \
		EACH(count) b[i] = (result); \
		return true; \
	}
#define SUMS ON(SUM, a[i] + b[i]) ON(PROD, a[i] * b[i])
#define REALS SUMS ON(MAX, b[i] > a[i] ? b[i] : a[i]) ON(MIN, b[i] < a[i] ? b[i] : a[i])
#define INTEGERS REALS ON(LAND, a[i] && b[i]) ON(LOR, a[i] || b[i]) ON(LXOR, !a[i] != !b[i]) ON(BAND, a[i] & b[i]) ON(BOR, a[i] | b[i]) ON(BXOR, a[i] ^ b[i])
#define BEST(beats) a[i].value beats b[i].value || (a[i].value == b[i].value && a[i].place < b[i].place) ? a[i] : b[i]
#define PLACES ON(MAXLOC, BEST(>)) ON(MINLOC, BEST(<))

#define FOR(its_form, its_class, Value, Element, operations) \
	if (is.form == its_form && is.class == its_class && is.bytes == sizeof(Value)) { \
		typedef Element __attribute__((aligned(1))) element; \
		const element *a = left; \
		element *b = right; \
		operations \
	}
#define FOR_INTEGER(bits) FOR(SCALAR, SIGNED, int##bits##_t, int##bits##_t, INTEGERS) FOR(SCALAR, UNSIGNED, uint##bits##_t, uint##bits##_t, INTEGERS)
#define FOR_REAL(class, Value) FOR(SCALAR, class, Value, Value, REALS) FOR(COMPLEX, class, Value, _Complex Value, SUMS)
#define FOR_PLACED(form, class, Value, Place) FOR(form, class, Value, __typeof__(struct { Value value; Place place; }), PLACES)

static bool apply_predefined(MPI_Op op, const void *left, void *right, int count, struct arithmetic is) {
	FOR_REAL(FLOATING, double) FOR_REAL(FLOATING, float) FOR_REAL(FLOATING, _Float128) FOR_REAL(EXTENDED, long double)
	FOR_INTEGER(32) FOR_INTEGER(64) FOR_INTEGER(16) FOR_INTEGER(8)
	FOR_PLACED(PAIR, FLOATING, double, double) FOR_PLACED(PAIR, FLOATING, float, float) FOR_PLACED(PAIR, SIGNED, int, int)
	FOR_PLACED(WITH_INT, FLOATING, double, int) FOR_PLACED(WITH_INT, FLOATING, float, int) FOR_PLACED(WITH_INT, EXTENDED, long double, int)
	FOR_PLACED(WITH_INT, SIGNED, long, int) FOR_PLACED(WITH_INT, SIGNED, short, int)
	return false;
}

void apply(const struct operation *o, const void *left, void *right, int count, MPI_Datatype type) {
	if (count == 0) return;
	if (o->form == IN_FORTRAN) return o->function(left, right, &count, &(MPI_Fint){MPI_Type_c2f(type)});
	if (o->form == WITH_STATE) return o->function(left, right, (MPI_Count)count, type, o->state);
	if (o->function) return o->function(left, right, &count, &type);
	const struct type *t = type_of(type);
	while (t->combiner == MPI_COMBINER_DUP) t = type_of(t->types[0]);
	if (!apply_predefined(o->handle, left, right, count, t->arithmetic))
		stop("a reduction's operation is not defined for %s", t->arithmetic.form == DERIVED ? "a derived datatype" : t->name);
}

CALL(Reduce_local, (const void *left, void *right, int count, MPI_Datatype type, MPI_Op op),
	struct operation o = operation_of(op);
	apply(&o, left, right, count, type))
