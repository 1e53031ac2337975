/* stacks THREADS MIB: each thread of OpenMP but the first uses that much stack, and a signal and a call then use its far end.
 * stacks read|touch|stray MIB: the first thread uses a stack that is not its own, or else memory that it has given back. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <omp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static void handle(int signal) {}

__attribute__((noipa)) static long use(long bytes) {
	char array[bytes];
	long sum = getcwd(array, 4096) != 0;
	raise(SIGUSR1);
	for (long i = 0; i < bytes; i += 1 << 18) ((volatile char *)array)[i] = 1, sum++;
	return sum;
}

static void *plain(void *bytes) { return (void *)use((long)bytes); }

int main(int argc, char **argv) {
	long bytes = atol(argv[2]) << 20, sum = 0;
	size_t size = 0;
	if (!atoi(argv[1])) {
		volatile char *other = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
		if (*argv[1] == 'r') read(open("/dev/zero", O_RDONLY), (char *)other, 1);
		if (*argv[1] == 's') munmap((char *)other, bytes);
		return printf("%d\n", ++*other) < 0;
	}
	signal(SIGUSR1, handle);
#pragma omp parallel num_threads(atoi(argv[1])) reduction(+ : sum, size)
	if (omp_get_thread_num()) {
		pthread_attr_t own;
		pthread_getattr_np(pthread_self(), &own), pthread_attr_getstacksize(&own, &size);
		sum = use(bytes);
	}
	for (int i = 0; i < 70; i++) { /* more than there are places */
		pthread_t thread;
		pthread_attr_t large;
		pthread_attr_init(&large), pthread_attr_setstacksize(&large, 100 << 20);
		if (pthread_create(&thread, &large, plain, (void *)(1 << 20)) || pthread_join(thread, 0)) return 1;
	}
	printf("%s %zu %ld\n", getenv("OMP_STACKSIZE"), size >> 20, sum);
}
