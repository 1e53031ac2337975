// errand does what its arguments say, in pairs of a verb and a path, and prints what came of each.
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
#include <utime.h>

extern char **environ;
static const char *command, *volatile copied;

static int print(FILE *f) {
  for (int c; f && (c = getc(f)) != EOF;) putchar(c);
  return f != NULL;
}

static int put(const char *path, const char *mode) {
  FILE *f = fopen(path, mode);
  return f && fputs("new\n", f) >= 0 && fclose(f) == 0;
}

static int run(const char *verb, const char *path) {
  char text[4096] = "";
  struct stat s;
  if (!strcmp(verb, "read")) return print(strcmp(path, "-") ? fopen(path, "r") : stdin);
  if (!strcmp(verb, "resume")) return print(fopen(path, "r")), put(path, "w");
  if (!strcmp(verb, "member")) { // which looks for its output before it replaces it, as Fortran does
    sprintf(text, "wind_%03d.dat", atoi(path));
    return print(fopen(text, "r")) && sprintf(text, "out_%s", path) && (stat(text, &s), put(text, "w"));
  }
  if (!strcmp(verb, "once")) { // which refuses to replace an old output
    int fd = open(path, O_WRONLY | O_CREAT | O_EXCL, 0666);
    return fd >= 0 && write(fd, "new\n", 4) == 4;
  }
  if (!strcmp(verb, "over") || !strcmp(verb, "patch")) { // Fortran writes over a file, and then may cut it short
    int fd = open(path, O_RDWR | O_CREAT, 0666);
    return write(fd, "new\n", 4) == 4 && (*verb == 'p' || ftruncate(fd, 4) == 0);
  }
  if (!strcmp(verb, "newer")) { // than the file before it
    static struct timespec last;
    if (stat(path, &s)) return 0;
    printf("%s ", s.st_mtim.tv_sec > last.tv_sec || (s.st_mtim.tv_sec == last.tv_sec && s.st_mtim.tv_nsec > last.tv_nsec) ? "yes" : "no");
    return last = s.st_mtim, 1;
  }
  if (!strcmp(verb, "days")) return stat(path, &s) == 0 && printf("%ld ", (time(NULL) - s.st_mtime + 3600) / 86400);
  if (!strcmp(verb, "backdate")) return utime(path, &(struct utimbuf){1e9, 1e9}) == 0;
  if (!strcmp(verb, "name")) return printf("%s ", command);
  if (!strcmp(verb, "hurry")) {
    struct timespec began, now;
    clock_gettime(CLOCK_MONOTONIC, &began);
    for (long n = atol(path); n; n--) clock_gettime(CLOCK_MONOTONIC, &now);
    return printf(now.tv_sec - began.tv_sec < 2 ? "in time " : "late ");
  }
  if (!strcmp(verb, "late")) return strcmp(path, "2") || printf("%s ", getenv("ALBEDO") ? getenv("ALBEDO") : "unset");
  if (!strcmp(verb, "second")) return strcmp(path, "2") || print(fopen("../late.dat", "r"));
  if (!strcmp(verb, "case")) { // whose extra file is optional
    sprintf(text, "%s/params", path), print(fopen(text, "r"));
    return sprintf(text, "%s/extra", path), print(fopen(text, "r"));
  }
  if (!strcmp(verb, "result")) return sprintf(text, "%s/result", path), put(text, "w");
  if (!strcmp(verb, "under")) return sprintf(text, "%s/lab/restart", getenv(path) ? getenv(path) : ".."), put(text, "w");
  if (!strcmp(verb, "touch")) return utimensat(AT_FDCWD, path, NULL, 0) == 0 || put(path, "a"); // as Python does
  if (!strcmp(verb, "enter")) return chdir(path) == 0;
  if (!strcmp(verb, "runnable")) return access(path, X_OK) == 0;
  if (!strcmp(verb, "size")) {
    long n = 0;
    for (FILE *f = fopen(path, "r"); f && getc_unlocked(f) != EOF;) n++;
    return printf("%ld ", n);
  }
  if (!strcmp(verb, "write")) return put(path, "w");
  if (!strcmp(verb, "append")) return put(path, "a");
  if (!strcmp(verb, "remove")) return remove(path) == 0;
  if (!strcmp(verb, "move")) return rename(path, "moved") == 0;
  if (!strcmp(verb, "stat")) return lstat(path, &s) == 0 && printf("%o %ld ", s.st_mode & S_IFMT, (long)s.st_size);
  if (!strcmp(verb, "link")) return readlink(path, text, sizeof text - 1) > 0 && printf("%s ", text);
  if (!strcmp(verb, "variable")) return printf("%s ", getenv(path) ? getenv(path) : "unset");
  if (!strcmp(verb, "copy")) // of all its variables
    for (char **each = environ; *each; each++) copied = strdup(*each);
  if (!strcmp(verb, "exit") && atoi(path)) exit(atoi(path));
  if (!strcmp(verb, "take")) {
    volatile char *memory = malloc(atol(path) << 20);
    return memory && ++*memory;
  }
  if (!strcmp(verb, "spin"))
    for (volatile long n = atol(path) * 1000000; n; n--) {}
  if (!strcmp(verb, "load")) {
    void *library = dlopen(path, RTLD_NOW);
    return library && printf("%d ", ((int (*)(void))dlsym(library, "answer"))());
  }
  if (!strcmp(verb, "list")) {
    struct dirent **names;
    int n = scandir(path, &names, NULL, alphasort);
    for (int i = 0; i < n; i++) printf("%s:%d ", names[i]->d_name, names[i]->d_type);
    return n >= 0;
  }
  return 1;
}

int main(int argc, char **argv) {
  command = argv[0];
  for (int i = 1; i + 1 < argc; i += 2) printf("%s: %s\n", argv[i], run(argv[i], argv[i + 1]) ? "done" : strerror(errno));
}
