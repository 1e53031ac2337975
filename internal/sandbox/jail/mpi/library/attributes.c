/* The attributes of communicators. */
#include "library.h"
#include <limits.h>

struct attribute { struct attribute *next; int key; void *value; };
struct key { MPI_Comm_copy_attr_function *copy; MPI_Comm_delete_attr_function *delete; void *extra; };

/* The predefined callbacks of attributes, under the names that each mpi.h gives them. */
#ifdef OPEN_MPI
int MPI_COMM_NULL_COPY_FN(MPI_Comm comm, int key, void *extra, void *value, void *copy, int *wanted) { *wanted = false; return MPI_SUCCESS; }
int MPI_COMM_NULL_DELETE_FN(MPI_Comm comm, int key, void *value, void *extra) { return MPI_SUCCESS; }
int MPI_COMM_DUP_FN
#else
int MPIR_Dup_fn
#endif
(MPI_Comm comm, int key, void *extra, void *value, void *copy, int *wanted) {
	*(void **)copy = value, *wanted = true;
	return MPI_SUCCESS;
}

static struct attribute **link_to(MPI_Comm comm, int key) {
	struct attribute **link = &communicator(comm)->attributes;
	while (*link && (*link)->key != key) link = &(*link)->next;
	return link;
}

static int *predefined_attribute(int key) {
	static int largest_tag = INT_MAX, no_host = MPI_PROC_NULL, every_rank = MPI_ANY_SOURCE, no = false, last_code = MPI_ERR_LASTCODE;
	static int command;
	if (key == MPI_APPNUM && getenv(COMMAND_NUMBER)) command = atoi(getenv(COMMAND_NUMBER));
	if (key == MPI_APPNUM) return IS_OPEN_MPI || getenv(HAS_LAUNCHER) ? &command : NULL;
	return key == MPI_TAG_UB ? &largest_tag : key == MPI_HOST ? &no_host : key == MPI_IO ? &every_rank :
		key == MPI_WTIME_IS_GLOBAL ? &no : key == MPI_LASTUSEDCODE ? &last_code : NULL;
}

void copy_attributes(MPI_Comm from, MPI_Comm to) {
	for (struct attribute *a = communicator(from)->attributes; a; a = a->next) {
		struct key *key = FIND(KEY, a->key);
		void *value;
		int wanted = false;
		if (key->copy) key->copy(from, a->key, key->extra, a->value, &value, &wanted);
		if (wanted) MPI_Comm_set_attr(to, a->key, value);
	}
}

void delete_attributes(MPI_Comm comm) {
	while (communicator(comm)->attributes) MPI_Comm_delete_attr(comm, communicator(comm)->attributes->key);
}

CALL(Comm_create_keyval, (MPI_Comm_copy_attr_function *copy, MPI_Comm_delete_attr_function *delete, int *key, void *extra),
	ADD(key, KEY, duplicate(&(struct key){copy, delete, extra}, sizeof(struct key))))
CALL(Comm_free_keyval, (int *key), *key = MPI_KEYVAL_INVALID) /* its attributes may still need it */
CALL(Comm_get_attr, (MPI_Comm comm, int key, void *value, int *found),
	struct attribute *a = *link_to(comm, key);
	if ((*found = a || predefined_attribute(key))) *(void **)value = a ? a->value : predefined_attribute(key))
CALL(Attr_get, (MPI_Comm comm, int key, void *value, int *found), MPI_Comm_get_attr(comm, key, value, found))
CALL(Comm_set_attr, (MPI_Comm comm, int key, void *value),
	MPI_Comm_delete_attr(comm, key);
	struct attribute **list = &communicator(comm)->attributes;
	*list = duplicate(&(struct attribute){*list, key, value}, sizeof **list))
CALL(Comm_delete_attr, (MPI_Comm comm, int key),
	struct key *callbacks = FIND(KEY, key);
	struct attribute **link = link_to(comm, key), *a = *link;
	if (!a) return MPI_SUCCESS;
	*link = a->next;
	if (callbacks->delete) callbacks->delete(comm, key, a->value, callbacks->extra);
	free(a))

#ifndef OPEN_MPI
/* MPICH's Fortran binding calls this. Its predefined keys are one more than C's, and give the value itself. */
int MPII_Comm_get_attr(MPI_Comm comm, int key, void *value, int *found, int value_type) {
	if ((*found = predefined_attribute(key - 1) != NULL)) *(MPI_Aint *)value = *predefined_attribute(key - 1);
	return MPI_SUCCESS;
}
#endif
