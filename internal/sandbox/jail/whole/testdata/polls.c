// It polls or spins as its argument says, and prints how many seconds that has taken.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static long milliseconds(void) {
	struct timespec t;
	clock_gettime(CLOCK_REALTIME, &t);
	return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

static volatile int done;
static void *finish(void *unused) { return sleep(3600), done = 1, NULL; }
static void ring(int number) { done = 1; }
static void *spin(void *unused) {
	while (!done) __builtin_ia32_pause();
	return NULL;
}

int main(int count, char **words) {
	long began = milliseconds();
	int ends[2];
#define IF(deed) if (!strcmp(words[1], deed))
	IF("child") {
		if (!fork()) sleep(3600), _exit(0);
		while (waitpid(-1, NULL, WNOHANG) == 0) {}
	}
	IF("counted polls") {
		if (!fork()) sleep(1), _exit(0);
		while (waitpid(-1, NULL, WNOHANG) == 0) done++;
	}
	IF("file and pipe") {
		pipe(ends), fcntl(ends[0], F_SETFL, O_NONBLOCK);
		if (!fork()) sleep(3600), creat("flag", 0600), _exit(0);
		while (access("flag", F_OK) && read(ends[0], &count, 1) < 0) {}
	}
	IF("thread") for (pthread_create(&(pthread_t){0}, NULL, finish, NULL); !done;) __builtin_ia32_pause();
	// In these two, a watchdog has the next time to which the clock could jump.
	if (strstr(words[1], "alarm")) {
		int watchdog = fork();
		if (!watchdog) sleep(3600), kill(getppid(), SIGKILL), _exit(0);
		IF("alarm among threads") for (int i = 0; i < 3; i++) pthread_create(&(pthread_t){0}, NULL, spin, NULL);
		signal(SIGALRM, ring), alarm(1), spin(NULL), kill(watchdog, SIGKILL);
	}
	// These three change no memory, and end by themselves long before their timer.
	IF("counted calls") for (long left = (alarm(3600), 10000); left > 0; left--) access("flag", F_OK);
	IF("counted spin") for (long left = (pthread_create(&(pthread_t){0}, NULL, finish, NULL), 32000000); left > 0 && !done; left--) __builtin_ia32_pause();
	IF("coarse clock") {
		alarm(3600), sleep(1), usleep((1998 - milliseconds() % 1000) * 1000), began = milliseconds();
		for (time_t second = time(NULL); time(NULL) == second;) access("flag", F_OK);
	}
	printf("%ld", (milliseconds() - began + 500) / 1000);
}
