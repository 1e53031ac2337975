/* What a status says, in each binary interface. */
#include "library.h"

void set_status(MPI_Status *status, int source, int tag, MPI_Aint bytes) {
	if (status == MPI_STATUS_IGNORE) return;
	status->MPI_SOURCE = source, status->MPI_TAG = tag;
#ifdef OPEN_MPI
	status->_ucount = bytes, status->_cancelled = false;
}
static MPI_Aint bytes_in(const MPI_Status *status) { return status->_ucount; }
#define CANCELLED(status) (status)->_cancelled
#else
	status->count_lo = bytes, status->count_hi_and_cancelled = bytes >> 32 << 1;
}
static MPI_Aint bytes_in(const MPI_Status *status) { return (MPI_Aint)(status->count_hi_and_cancelled >> 1) << 32 | (uint32_t)status->count_lo; }
#define CANCELLED(status) (status)->count_hi_and_cancelled /* the lowest bit */
#endif

void set_cancelled(MPI_Status *status) { CANCELLED(status) |= 1; }

static MPI_Count how_many(MPI_Aint bytes, MPI_Aint each) { return each == 0 ? 0 : bytes % each ? MPI_UNDEFINED : bytes / each; }

static MPI_Aint element_bytes(MPI_Datatype type) {
	if (type_of(type)->size > 0 && type_of(type)->element_bytes == 0) lacks("MPI_Get_elements for a datatype whose elements differ in size");
	return type_of(type)->element_bytes;
}

CALL(Get_count, (const MPI_Status *status, MPI_Datatype type, int *count), *count = how_many(bytes_in(status), type_of(type)->size))
CALL(Get_elements, (const MPI_Status *status, MPI_Datatype type, int *count), *count = how_many(bytes_in(status), element_bytes(type)))
CALL(Get_elements_x, (const MPI_Status *status, MPI_Datatype type, MPI_Count *count), *count = how_many(bytes_in(status), element_bytes(type)))
CALL(Status_set_elements, (MPI_Status *status, MPI_Datatype type, int count), set_status(status, status->MPI_SOURCE, status->MPI_TAG, count * element_bytes(type)))
CALL(Test_cancelled, (const MPI_Status *status, int *is), *is = CANCELLED(status) & 1)
CALL(Status_set_cancelled, (MPI_Status *status, int is), CANCELLED(status) = (CANCELLED(status) & ~1) | (is != 0))

#define FIELD(name, NAME) \
	CALL(Status_get_##name, (const MPI_Status *status, int *value), *value = status->MPI_##NAME) \
	CALL(Status_set_##name, (MPI_Status *status, int value), status->MPI_##NAME = value)
FIELD(source, SOURCE) FIELD(tag, TAG) FIELD(error, ERROR)
