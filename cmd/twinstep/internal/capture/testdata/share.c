// Reserves a sixth of the machine's memory, and uses one page of it.
#include <stdlib.h>
#include <unistd.h>

int main(void) {
	char *volatile share = malloc(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 6);
	return !share || !(share[5] = 1);
}
