/* Switches from one thread to the next inside the jailed process. See turns.go, which has the same
 * addresses and offsets. After a change, run go generate.
 *
 * What it stores becomes part of the state, so every byte must be the same on every machine. */
	RUNNING = 0xfb000
	RESUME = RUNNING + 8
	SWITCHES_LEFT = RUNNING + 16
	STACK_POINTER = RUNNING + 32
	CHECK_CALL = 0x100000

	/* The fields of a context. */
	NEXT = 0
	THREAD_POINTER = 8
	RSP = 16
	RIP = 24
	FLAGS = 32
	REGISTERS_END = 160
	FXSAVE = 160
	UPPER = FXSAVE + 512

	.quad	0xfa000 + save - .	/* a stub jumps through this */
	.org	8
	jmp	load
	.org	16
save:
	mov	%rsp, STACK_POINTER
	mov	RUNNING, %rsp
	lea	REGISTERS_END(%rsp), %rsp
.irp	r, r15, r14, r13, r12, r11, r10, r9, r8, rdi, rsi, rbp, rbx, rdx, rcx, rax
	push	%\r
.endr
	pushf
	andq	$0xcc5, (%rsp)		/* the arithmetic flags except AF, and the direction */
	push	RESUME
	push	STACK_POINTER
	mov	RUNNING, %rbx
.irp	n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
	vextractf128 $1, %ymm\n, UPPER + 16 * \n(%rbx)
.endr
	fxsave64 FXSAVE(%rbx)

	/* Clear what depends on the processor: the x87's condition codes, its last
	 * instruction and operand, the mask of MXCSR, and the x87's empty registers. */
	andw	$~0x4700, FXSAVE + 2(%rbx)
	movzbl	FXSAVE + 4(%rbx), %eax	/* a bit for each register that is in use */
	mov	%rax, FXSAVE + 4(%rbx)
	movq	$0, FXSAVE + 12(%rbx)
	movl	$0, FXSAVE + 20(%rbx)
	movl	$0, FXSAVE + 28(%rbx)
	movzbl	FXSAVE + 3(%rbx), %ecx
	shr	$3, %ecx
	and	$7, %ecx
	ror	%cl, %al		/* they are stored from the top of their stack */
.irp	n, 0, 1, 2, 3, 4, 5, 6, 7
	shr	%al
	sbb	%rdx, %rdx
	and	%rdx, FXSAVE + 32 + 16 * \n(%rbx)
	movzwl	%dx, %edx
	and	%rdx, FXSAVE + 40 + 16 * \n(%rbx)
.endr

	subq	$1, SWITCHES_LEFT
	jg	1f
	mov	$CHECK_CALL, %eax
	syscall
1:	mov	NEXT(%rbx), %rbx
	mov	%rbx, RUNNING

load:
	mov	RUNNING, %rbx
	mov	THREAD_POINTER(%rbx), %rax
	shl	$18, %rax		/* which values the processor refuses depends on the host */
	shr	$18, %rax
	jmp	setThreadPointer
1:	vmovups	UPPER(%rbx), %ymm0
.irp	n, 1, 2, 3, 4, 5, 6, 7
	vorps	UPPER + 32 * \n(%rbx), %ymm0, %ymm0
.endr
	vptest	%ymm0, %ymm0
	vzeroupper			/* SSE code is slower while the processor takes the upper halves to be in use */
	fxrstor64 FXSAVE(%rbx)
	jz	2f
.irp	n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
	vinsertf128 $1, UPPER + 16 * \n(%rbx), %ymm\n, %ymm\n
.endr
2:	lea	RSP(%rbx), %rsp
	pop	STACK_POINTER
	pop	RESUME
	popf
.irp	r, rax, rcx, rdx, rbx, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15
	pop	%\r
.endr
	mov	STACK_POINTER, %rsp
	jmp	*RESUME

	.org	1280
setThreadPointer:
	wrfsbase %rax			/* before Linux 5.9 this faults, and the parent does it */
	jmp	1b
