/* Info objects. The library keeps hints, and follows none. */
#include "library.h"
#include <stdio.h>

/* An info object is a list, which begins with an empty entry. */
struct entry { struct entry *next; char *key, *value; };

static struct entry *entries(MPI_Info info) {
	static struct entry environment;
	return info == MPI_INFO_ENV ? &environment : FIND(INFO, info);
}

/* Returns the link to the entry with this key, or else the list's end. */
static struct entry **link_to(MPI_Info info, const char *key) {
	struct entry **link = &entries(info)->next;
	while (*link && strcmp((*link)->key, key)) link = &(*link)->next;
	return link;
}

static void free_entry(struct entry **link) {
	struct entry *e = *link;
	*link = e->next;
	free(e->key), free(e->value), free(e);
}

CALL(Info_create, (MPI_Info *info), ADD(info, INFO, allocate(sizeof(struct entry))))
CALL(Info_set, (MPI_Info info, const char *key, const char *value),
	struct entry **link = link_to(info, key);
	if (!*link) (*link = allocate(sizeof **link))->key = duplicate(key, strlen(key));
	free((*link)->value);
	(*link)->value = duplicate(value, strlen(value)))
CALL(Info_get, (MPI_Info info, const char *key, int room, char *value, int *found),
	struct entry *e = *link_to(info, key);
	if ((*found = e != NULL)) snprintf(value, room + 1, "%s", e->value))
CALL(Info_get_valuelen, (MPI_Info info, const char *key, int *length, int *found),
	struct entry *e = *link_to(info, key);
	if ((*found = e != NULL)) *length = strlen(e->value))
CALL(Info_get_nkeys, (MPI_Info info, int *count),
	*count = 0;
	for (struct entry *e = entries(info)->next; e; e = e->next) ++*count)
CALL(Info_get_nthkey, (MPI_Info info, int n, char *key),
	struct entry *e = entries(info)->next;
	for (; e && n > 0; n--) e = e->next;
	if (!e) stop("MPI_Info_get_nthkey was asked for a key beyond the last");
	strcpy(key, e->key))
CALL(Info_delete, (MPI_Info info, const char *key),
	if (!*link_to(info, key)) stop("MPI_Info_delete was given the key %s, which is not set", key);
	free_entry(link_to(info, key)))
CALL(Info_dup, (MPI_Info info, MPI_Info *copy),
	MPI_Info_create(copy);
	for (struct entry *e = entries(info)->next; e; e = e->next) MPI_Info_set(*copy, e->key, e->value))
CALL(Info_free, (MPI_Info *info),
	for (struct entry *e = REMOVE(INFO, *info); e;) free_entry(&e);
	*info = MPI_INFO_NULL)
#if MPI_VERSION >= 4
CALL(Info_get_string, (MPI_Info info, const char *key, int *room, char *value, int *found),
	struct entry *e = *link_to(info, key);
	if ((*found = e != NULL)) *room = snprintf(value, *room, "%s", e->value) + 1)
#endif
