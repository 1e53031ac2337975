/* With an argument, it opens /proc/self/environ in a function whose name the test chooses. */
__attribute__((noipa)) long OPEN(const char *path) {
	long result;
	__asm__ volatile("syscall" : "=a"(result) : "a"(2), "D"(path), "S"(0) : "rcx", "r11", "memory");
	return result;
}

int main(int argc, char **argv) { return argc > 1 && OPEN("/proc/self/environ") < 0; }
