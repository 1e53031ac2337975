// The model of the chaos drill. It knows nothing of twinstep.
//
// Its arguments are a seed and a number of steps. It reads some of "forcing" at every step,
// and starts from "restart.in" if there is one. It writes "restart.out" and "series".
// Every bit of all that it reads reaches all that it writes.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { CELLS = 1 << 14, READ_EACH_STEP = 256 };
static uint64_t cell[CELLS], carry;

__attribute__((noinline)) void advance(FILE *forcing, FILE *series) {
    uint64_t push[READ_EACH_STEP];
    if (fread(push, sizeof push, 1, forcing) != 1) exit(2);
    for (int i = 0; i < CELLS; i++) {
        carry = (carry ^ (carry >> 31) ^ cell[i]) * 0x9e3779b97f4a7c15 + push[i % READ_EACH_STEP];
        cell[i] = carry;
    }
    fprintf(series, "%llx\n", (unsigned long long)carry);
}

int main(int argc, char **argv) {
    FILE *forcing = fopen("forcing", "rb"), *restart = fopen("restart.in", "rb"), *series = fopen("series", "w");
    if (argc != 3 || !forcing || !series || (restart && fread(cell, sizeof cell, 1, restart) != 1)) return 2;
    carry = strtoull(argv[1], NULL, 10);
    for (int steps = atoi(argv[2]); steps > 0; steps--) advance(forcing, series);
    FILE *out = fopen("restart.out", "wb");
    return !out || fwrite(cell, sizeof cell, 1, out) != 1;
}
