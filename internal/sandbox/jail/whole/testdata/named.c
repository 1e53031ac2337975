/* A function with whatever symbol a test asks for. */
void function(void) __asm__(SYMBOL);
void function(void) {}

int main(void) {}
