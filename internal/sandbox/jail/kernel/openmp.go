package kernel

import (
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// LLVM's OpenMP, which PyTorch may use, copies the whole environment when it starts, and then looks in that copy only for its own settings.
// Those describe a machine, and are never withheld. So it finds no withheld variable while it copies, and misses none.

// isOpenMPCopying is for a process that has begun to go through its variables. That library first
// measures them with strlen, which leaves its return address on top of the stack. A stripped one has only its name.
func (p *Process) isOpenMPCopying() bool {
	img := p.mm.image
	at := p.mm.word(p.mm.memory.Registers().Rsp)
	if !img.MayGenerate { // programs of earlier releases keep their states
		return false
	} else if img.Heap.Holds(at, 1) && image.Covers(p.mm.Runnable, at) {
		return p.fs.Home.AwaitLayout()
	}
	caller := img.Function(at)
	return strings.HasPrefix(caller, "__kmp_env_blk_init in ") || strings.HasPrefix(caller, "libomp.so")
}

// showAfterOpenMP comes at its first call that is not for memory. It asks for its cores as soon as it has read its settings.
func (p *Process) showAfterOpenMP() error {
	if p.Copying &^= openMPIsCopying; len(p.fs.Home.Withheld) == 0 { // as in a hostile state
		return nil
	}
	return p.withholdAgain()
}
