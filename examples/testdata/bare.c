/* Runs a program with nothing of twinstep around it: bare INPUT STEPS. */
#include <stdlib.h>
#include <string.h>

#include "twinstep.h"

int main(int argc, char **argv) {
	double sums[8];
	void *state = calloc(1, twinstep_state_size(argv[1], strlen(argv[1])));
	int status = twinstep_start(state, argv[1], strlen(argv[1]));
	for (long n = atol(argv[2]); n > 0 && status == TWINSTEP_OK; n--)
		status = twinstep_step(state, sums);
	return status;
}
