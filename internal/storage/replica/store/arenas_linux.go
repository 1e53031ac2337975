package store

// Nothing here needs cgo, but a plain `go build` turns it on wherever there is a
// C compiler, and Pebble then takes its cache from malloc. glibc gives each
// thread an arena, and every arena in turn grows to hold much of the cache, so
// that a node's memory would creep up with all that it has ever read.

/*
#include <malloc.h>

__attribute__((constructor)) static void share_arenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 2);
#endif
}
*/
import "C"
