/* A program that wants what no program may have: build it with -DWANT=... */
#include <stdio.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#include "twinstep.h"

#define FILES (fopen("/etc/passwd", "r") == NULL)
#define SOCKETS send(3, state, 1, 0)
#define CLOCK time(NULL)
#define RANDOMNESS getentropy(state, 1)

size_t twinstep_state_size(const char *input, size_t size) { return 1; }
int twinstep_start(void *state, const char *input, size_t size) { return TWINSTEP_OK; }
int twinstep_step(void *state, void *sums) { return WANT; }
