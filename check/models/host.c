/* host: prints all that it can learn of its machine, and sums that depend on the processor or on the order of threads.
 *
 *   host SEED
 */
#define _GNU_SOURCE
#include <cpuid.h>
#include <fcntl.h>
#include <math.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/auxv.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>

static volatile unsigned long shared;

static void *race(void *n) {
	for (int i = 0; i < 3000000; i++)
		shared = shared * 3 + (long)n;
	return NULL;
}

static void show(const char *what, const void *bytes, size_t n) {
	printf("%s ", what);
	for (size_t i = 0; i < n; i++)
		printf("%02x", ((const unsigned char *)bytes)[i]);
	puts("");
}

#define SHOW(type, call) do { static type it; (void)!(call); show(#call, &it, sizeof it); } while (0)

int main(int argc, char **argv) {
	typedef unsigned four[4];
	typedef char page[2048];
	for (int leaf = 0; leaf < 14; leaf++)
		SHOW(four, __get_cpuid_count(leaf, 0, it, it + 1, it + 2, it + 3));
	SHOW(struct timespec, clock_gettime(CLOCK_REALTIME, &it));
	SHOW(struct timespec, clock_gettime(CLOCK_MONOTONIC, &it));
	SHOW(struct utsname, uname(&it));
	SHOW(struct sysinfo, sysinfo(&it));
	SHOW(struct rlimit, getrlimit(RLIMIT_STACK, &it));
	SHOW(struct rlimit, getrlimit(RLIMIT_NOFILE, &it));
	SHOW(struct stat, stat(".", &it));
	SHOW(struct statvfs, statvfs(".", &it));
	SHOW(cpu_set_t, sched_getaffinity(0, sizeof it, &it));
	SHOW(four, getrandom(it, sizeof it, 0));
	SHOW(page, read(open("/proc/cpuinfo", O_RDONLY), it, sizeof it));
	show("AT_RANDOM", (void *)getauxval(AT_RANDOM), 16);
	printf("%p %p %p %d %d %o %d %llu\n", (void *)&argc, malloc(1 << 20), (void *)puts, getpid(), getuid(), umask(0), sched_getcpu(), __rdtsc());

	double x = atol(argv[1]) + 0.1;
	printf("%a %a %a %La %La\n", _mm_rcp_ss(_mm_set1_ps(x))[0], _mm_rsqrt_ss(_mm_set1_ps(x))[0], sin(x) * exp(1 / x), logl(x), fmodl(1e300L, x));
	pthread_t threads[4];
	for (long n = 0; n < 4; n++)
		pthread_create(&threads[n], NULL, race, (void *)n);
	for (int n = 0; n < 4; n++)
		pthread_join(threads[n], NULL);
	printf("%lu %ld\n", shared, (long)clock());
	return 0;
}
