/* swarm: threads that meet at a barrier, take work from a queue, and add to a sum under a lock.
 *
 *   swarm SEED ROUNDS THREADS
 *
 * It writes swarm.bin. The result does not depend on the order in which the threads run,
 * so a native run gives the truth.
 */
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { BIRDS = 256, MAX_THREADS = 16 };
static uint64_t birds[BIRDS], heading, sum;
static int rounds;
static atomic_int next_bird;
static pthread_barrier_t barrier;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static __thread uint64_t own_sum;

__attribute__((noinline)) static uint64_t fly(uint64_t x) {
	for (int i = 0; i < 8000; i++)
		x = (x ^ x >> 29) * 6364136223846793005u + heading;
	return x;
}

static void *flock(void *unused) {
	for (int round = 0; round < rounds; round++) {
		own_sum = 0;
		for (int i; (i = next_bird++) < BIRDS;)
			own_sum += birds[i] = fly(birds[i] + i);
		pthread_mutex_lock(&lock);
		sum += own_sum;
		pthread_mutex_unlock(&lock);
		if (pthread_barrier_wait(&barrier) == PTHREAD_BARRIER_SERIAL_THREAD)
			heading = sum | 1, next_bird = 0;
		pthread_barrier_wait(&barrier);
	}
	return unused;
}

int main(int argc, char **argv) {
	int count = argc == 4 ? atoi(argv[3]) : 0;
	if (count < 1 || count > MAX_THREADS)
		return fprintf(stderr, "usage: swarm SEED ROUNDS THREADS\n"), 2;
	heading = atol(argv[1]), rounds = atoi(argv[2]);
	pthread_t threads[MAX_THREADS];
	pthread_barrier_init(&barrier, NULL, count);
	for (int i = 0; i < count; i++)
		if (pthread_create(&threads[i], NULL, flock, NULL))
			return fprintf(stderr, "cannot start a thread\n"), 1;
	for (int i = 0; i < count; i++)
		pthread_join(threads[i], NULL);

	FILE *out = fopen("swarm.bin", "wb");
	fwrite(birds, sizeof birds, 1, out);
	printf("sum %016llx\n", (unsigned long long)sum);
	return fclose(out);
}
