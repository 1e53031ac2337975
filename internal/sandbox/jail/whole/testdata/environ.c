/* With an argument, it opens /proc/self/environ as Intel's runtime does, in a function whose name the test chooses. */
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((noipa)) int GETENV(void) { return syscall(SYS_open, "/proc/self/environ", 0) < 0; }

int main(int argc, char **argv) { return argc > 1 && GETENV(); }
