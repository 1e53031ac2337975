/* The program of the golden trace. It uses each thing by which the jail makes machines alike, and
 * leaves the results in memory or in registers, where they become part of its states.
 * After a change, run go generate, and put the new digest in golden.go. */
	.globl	_start
_start:
	mov	$158, %eax		/* arch_prctl, to set the thread pointer */
	mov	$0x1002, %edi
	lea	results(%rip), %rsi
	syscall
	lea	results(%rip), %r15
	fldpi				/* stays on the x87's stack from step to step */
	vmovups	operands(%rip), %ymm15
	mov	$56, %eax		/* clone, to start a thread */
	mov	$0x90f00, %edi
	lea	stack + 256(%rip), %rsi
	lea	operands(%rip), %r8
	syscall
	test	%eax, %eax
	jz	second
	mov	$4, %r14d
1:	call	advance
	pause				/* the other thread runs, and each one's registers become part of the state */
	dec	%r14d
	jnz	1b
	mov	$1, %eax		/* write */
	mov	$1, %edi
	lea	results(%rip), %rsi
	mov	$4096, %edx
	syscall
	mov	$231, %eax		/* exit_group */
	xor	%edi, %edi
	syscall

second:
	fldln2
	fld1
	fld1
	faddp				/* it leaves a value in a register that is now empty */
	vzeroupper
1:	fadd	%st(1), %st
	addss	%fs:0, %xmm0
	pause
	test	%eax, %eax
	jmp	1b

/* Each of these appends a register to the results. */
.macro	keep register
	mov	\register, (%r15)
	add	$8, %r15
.endm
.macro	keepv register
	vmovups	\register, (%r15)
	add	$32, %r15
.endm
.macro	keepx87
	fstpt	(%r15)
	add	$16, %r15
.endm

	.type	advance, @function
advance:
	/* What the program can learn of the machine. */
	mov	$7, %eax
	xor	%ecx, %ecx
	cpuid
	keep	%rbx
	xor	%ecx, %ecx
	xgetbv
	keep	%rax
	rdtsc
	keep	%rax
	mov	%r15, %rsi
	xor	%edi, %edi
	mov	$228, %eax		/* clock_gettime */
	syscall
	lea	16(%r15), %rdi
	mov	$16, %esi
	xor	%edx, %edx
	mov	$318, %eax		/* getrandom */
	syscall
	add	$32, %r15
	keep	%r11
	mov	%fs:0, %rax
	add	%rax, -4096(%rsp)	/* below the stack pointer */

	/* Arithmetic, in a different rounding mode at each call. */
	mov	%r14d, %eax
	shl	$13, %eax
	and	$0x6000, %eax
	or	$0x1f80, %eax
	mov	%eax, (%r15)
	ldmxcsr	(%r15)
	vrcpps	%ymm15, %ymm0
	vrsqrtps %ymm15, %ymm1
	vdivps	%ymm15, %ymm1, %ymm2
	vsqrtps	%ymm15, %ymm3
	vmulps	%ymm15, %ymm15, %ymm4
	vfmadd231ps thirds(%rip), %ymm15, %ymm15
	vcvtps2ph $4, %ymm15, %xmm5
	vcvtps2pd %xmm15, %ymm6
	vaesenc	%xmm15, %xmm0, %xmm7
	vpclmulqdq $0, %xmm7, %xmm15, %xmm8
	movaps	%xmm15, %xmm9
	rcpss	%xmm9, %xmm9
	pext	%r14, %rbx, %rax
	lzcnt	%rax, %rax
	keep	%rax
.irp	n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9
	keepv	%ymm\n
.endr

	/* The x87. Stubs compute the first two functions. The third is a special case, which they leave to the processor. */
	fsqrt
	fld	%st
	fld	%st
	fyl2x
	fsincos
	keepx87
	keepx87
	fld	%st
	fldz
	fpatan
	keepx87
	fnstenv	(%r15)
	add	$32, %r15
	ret
	.size	advance, . - advance

	.section .rodata
operands:				/* the last five are zero, denormal, negative, huge and infinite */
	.float	3, 0.1, 1e-20, 0, 1e-40, -7, 2e38
	.long	0x7f800000
thirds:
	.rept	8
	.float	0.33333334
	.endr

	.lcomm	results, 4096
	.lcomm	stack, 256
	.section .note.GNU-stack, "", @progbits
