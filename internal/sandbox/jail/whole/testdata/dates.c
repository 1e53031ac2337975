/* It prints the second that each of its clocks shows, and that of a file which it has made. */
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

__attribute__((noinline)) void advance(void) { fflush(stdout); }

int main(void) {
	struct timeval day;
	struct timespec real, byCall, steady, woken;
	struct stat file;
	advance(), advance();
	time_t first = time(0);
	gettimeofday(&day, 0), clock_gettime(CLOCK_REALTIME, &real), syscall(SYS_clock_gettime, CLOCK_REALTIME, &byCall), clock_gettime(CLOCK_MONOTONIC, &steady);
	fclose(fopen("made", "w")), stat("made", &file);
	clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){first + 5}, 0), clock_gettime(CLOCK_REALTIME, &woken);
	printf("%ld %ld %ld %ld %ld %ld %ld\n", first, day.tv_sec, real.tv_sec, byCall.tv_sec, woken.tv_sec - 5, file.st_mtime, steady.tv_sec);
}
