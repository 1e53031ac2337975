/* Hand-written assembly with a table of constants inside a function. Each begins like an instruction of AVX-512. */
#include <stdio.h>
asm(".text\n"
    "weights: .cfi_startproc\n lea 1f(%rip), %rax\n ret\n .p2align 4\n"
    "1: .rept 16\n .quad 0x3ff0c15848fdf162, 0x4000000000000000\n .endr\n .cfi_endproc\n");
const double *weights(void);
static double sum;
__attribute__((noinline)) void advance(int i) { printf("%a\n", sum += weights()[i]); }
int main(void) { for (int i = 0; i < 32; i++) advance(i); }
