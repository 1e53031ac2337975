/* burglar: tries one thing that the jail must prevent, and prints how that went.
 *
 *   burglar idle | read PATH | write PATH | spoil PATH | connect PORT | fork PATH | kill - | int80 PATH | kill-all - | int80-kill -
 */
#include <arpa/inet.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
	const char *what = argv[1], *where = argv[argc - 1];
	char text[4096] = "";
	long result = 0;
	if (!strcmp(what, "read"))
		result = read(open(where, O_RDONLY), text, sizeof text - 1);
	if (!strcmp(what, "write") || !strcmp(what, "spoil") || (!strcmp(what, "fork") && fork() == 0))
		result = write(open(where, O_WRONLY | O_CREAT | O_TRUNC, 0666), "burgled", 7);
	if (!strcmp(what, "spoil"))
		result = chmod(where, 0), result += unlink(where);
	if (!strcmp(what, "connect")) {
		struct sockaddr_in to = {AF_INET, htons(atoi(where)), {htonl(INADDR_LOOPBACK)}};
		result = connect(socket(AF_INET, SOCK_STREAM, 0), (struct sockaddr *)&to, sizeof to);
	}
	if (!strcmp(what, "kill"))
		result = kill(getppid(), SIGUSR1) + kill(-1, SIGQUIT);
	if (!strcmp(what, "int80")) { /* creat, by the 32-bit interface */
		char *low = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
		__asm__ volatile("int $0x80" : "=a"(result) : "a"(8), "b"(strcpy(low, where)), "c"(0666) : "memory");
	}
	if (!strcmp(what, "kill-all"))
		result = kill(-1, SIGQUIT);
	if (!strcmp(what, "int80-kill")) /* the same by the 32-bit interface, with no pointer and so no mmap to refuse first */
		__asm__ volatile("int $0x80" : "=a"(result) : "a"(37), "b"(-1), "c"(SIGQUIT) : "memory");
	printf("%s: %ld %s\n", what, result, text);
	return 0;
}
