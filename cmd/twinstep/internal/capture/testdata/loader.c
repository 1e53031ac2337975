// Reads a large file, and loads a library, so that its trial takes another pass.
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>

int numbers[1 << 19];

int main(int count, char **arg) {
  fgetc(fopen("ballast", "r"));
  if (!strcmp(arg[1], "write")) {
    for (int n = 0; n < 1 << 19; n++) numbers[n] = n;
    fwrite(numbers, sizeof numbers, 1, fopen("out", "w"));
  }
  // This comes last, since a pass that went on for long afterwards would be cut short.
  unsigned long code = (unsigned long)dlsym(dlopen("libresolv.so.2", RTLD_NOW), "__b64_ntop");
  int is_in_heap = code >> 44 == 3; // as only the pass that finds the library has it
  if (!strcmp(arg[1], "more") && !is_in_heap) fgetc(fopen("more", "r"));
  return !code;
}
