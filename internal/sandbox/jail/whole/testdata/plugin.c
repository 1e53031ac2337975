/* With -DPLUGIN this is a library that holds the time step, and otherwise the model that loads it. */
#include <dlfcn.h>
#include <stdio.h>

#ifdef PLUGIN
static __thread int calls = 100;
void advance(void) { printf("%d ", ++calls); }
#else
int main(int argc, char **argv) {
  for (int loads = 0; loads < 2; loads++) {
    void *plugin = dlopen(argv[argc - 1], RTLD_NOW);
    if (!plugin) return puts(dlerror());
    for (int step = 0; step < 2; step++) ((void (*)(void))dlsym(plugin, "advance"))();
    dlclose(plugin);
  }
}
#endif
