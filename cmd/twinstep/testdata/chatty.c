// Prints a line for each day. Its input is how many days there are, and it fails on day 13 if that is the last.
#include <stdio.h>

volatile double level;

__attribute__((noinline)) void advance(void) {
    for (int i = 0; i < 2000000; i++) level += 1;
}

int main(void) {
    int days;
    if (scanf("%d", &days) != 1) return 2;
    fputs("<b>spinning up</b>\n", stderr);
    for (int day = 1; day <= days; day++) {
        advance();
        printf("\033[1mday %d\033[0m is done\a\n", day), fflush(stdout);
    }
    return days == 13 ? fputs("unstable\n", stderr), 1 : 0;
}
