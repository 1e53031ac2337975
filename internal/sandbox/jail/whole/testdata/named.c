/* A function with whatever symbol a test asks for. */
void function(void) __asm__(SYMBOL);
volatile int calls;
void function(void) { calls++; }

int main(void) {}
