// Package wasm runs programs that are built as WebAssembly, on wazero.
//
// A module gets no files, network, clock or randomness (imports.go), a bounded
// memory (memory.go), and the same NaNs on every processor (nan.go). Threads and
// relaxed SIMD, the other things that the standard leaves open, are refused.
//
// Nothing here stops an endless loop, because wazero's own check for one makes
// a step several times slower. That is left to whoever owns the process.
package wasm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/abi"
)

const allocName = "twinstep_alloc"

// A Program is a compiled module. Each instance is a fresh instance of it.
type Program struct {
	runtime     wazero.Runtime
	module      wazero.CompiledModule
	memoryBytes uint64
}

// Compile checks and compiles a module, and runs none of it. Each instance may
// use memoryBytes beyond its input and its state.
func Compile(code []byte, memoryBytes uint64) (*Program, error) {
	code, err := canonicaliseNaNs(code)
	if err != nil {
		return nil, err
	}
	ctx := context.Background()
	// The rewrite has moved the code from under any debugging information.
	config := wazero.NewRuntimeConfig().WithCoreFeatures(api.CoreFeaturesV2).WithDebugInfoEnabled(false)
	p := &Program{runtime: wazero.NewRuntimeWithConfig(ctx, config), memoryBytes: memoryBytes}
	if p.module, err = p.runtime.CompileModule(ctx, code); err == nil {
		err = p.checkExports()
	}
	if err == nil {
		err = provideImports(ctx, p.runtime, p.module)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Close frees the compiled code.
func (p *Program) Close() { p.runtime.Close(context.Background()) }

func (p *Program) checkExports() error {
	exports := p.module.ExportedFunctions()
	if err := abi.CheckExports(func(f abi.Func) bool { return exports[abi.Signatures[f].Name] != nil }); err != nil {
		return err
	}
	for _, s := range abi.Signatures {
		if f := exports[s.Name]; f != nil && !takesWords(f, s.Params) {
			return fmt.Errorf("its %s is not as twinstep.h declares it", s.Name)
		}
	}
	switch memory := p.module.ExportedMemories()["memory"]; {
	case exports[allocName] == nil || !takesWords(exports[allocName], 1):
		return errors.New("it does not export twinstep_alloc, which twinstep.h defines")
	case memory == nil:
		return errors.New("it does not export its memory")
	case uint64(memory.Min())*pageBytes > p.memoryBytes:
		return errMemory(p.memoryBytes)
	}
	return nil
}

// takesWords reports whether f takes n 32-bit integers, and returns one.
func takesWords(f api.FunctionDefinition, n int) bool {
	return slices.Equal(f.ParamTypes(), words(n)) && slices.Equal(f.ResultTypes(), words(1))
}

func words(n int) []api.ValueType { return slices.Repeat([]api.ValueType{api.ValueTypeI32}, n) }

// StateSize implements [program.Program].
func (p *Program) StateSize(input []byte) (int, error) {
	in, err := p.instantiate()
	if err != nil {
		return 0, err
	}
	return abi.SizeOf(in, input)
}

// Start implements [program.Program].
func (p *Program) Start(job program.Job) (program.Instance, error) {
	in, err := p.instantiate()
	if err != nil {
		return nil, err
	}
	return abi.NewInstance(in, job.Input)
}

type instance struct {
	ctx    context.Context // carries the instance to its imports
	module api.Module
	memory *memory
	funcs  [abi.Funcs]api.Function
	stack  [3]uint64
	said   []byte // the end of what it has printed
}

type instanceKey struct{}

func (p *Program) instantiate() (*instance, error) {
	memory, err := newMemory(p.memoryBytes, uint64(p.module.ExportedMemories()["memory"].Min())*pageBytes)
	if err != nil {
		return nil, err
	}
	in := &instance{memory: memory}
	in.ctx = context.WithValue(context.Background(), instanceKey{}, in)
	allocator := experimental.MemoryAllocatorFunc(func(_, _ uint64) experimental.LinearMemory { return memory })
	config := wazero.NewModuleConfig().WithName("").WithStartFunctions("_initialize")
	if in.module, err = p.runtime.InstantiateModule(experimental.WithMemoryAllocator(in.ctx, allocator), p.module, config); err != nil {
		memory.Free()
		return nil, in.explain(err)
	}
	for f, s := range abi.Signatures {
		in.funcs[f] = in.module.ExportedFunction(s.Name)
	}
	return in, nil
}

func (in *instance) Has(f abi.Func) bool { return in.funcs[f] != nil }

func (in *instance) Call(f abi.Func, a, b, c uint64) (uint64, error) {
	return in.call(in.funcs[f], a, b, c)
}

func (in *instance) call(f api.Function, a, b, c uint64) (uint64, error) {
	in.stack = [...]uint64{a, b, c}
	if err := f.CallWithStack(in.ctx, in.stack[:]); err != nil {
		return 0, in.explain(err)
	}
	return uint64(uint32(in.stack[0])), nil
}

// A halt is thrown by the sandbox to end a call. wazero catches it.
type halt struct{ error }

// explain puts a trap into one line, with the program's last words.
func (in *instance) explain(err error) error {
	if h, ok := errors.AsType[halt](err); ok {
		err = h.error
	} else {
		trap, _, _ := strings.Cut(err.Error(), "\n")
		err = errors.New("it trapped: " + strings.TrimPrefix(trap, "wasm error: "))
	}
	if said := bytes.TrimSpace(in.said); len(said) > 0 {
		return fmt.Errorf("%w, after printing %q", err, said[bytes.LastIndexByte(said, '\n')+1:])
	}
	return err
}

func (in *instance) Alloc(size int) ([]byte, uint64, error) {
	in.memory.extraBytes += uint64(size)
	address, err := in.call(in.module.ExportedFunction(allocName), uint64(size), 0, 0)
	if err != nil {
		return nil, 0, err
	}
	memory, ok := in.module.Memory().Read(uint32(address), uint32(size))
	if !ok || address == 0 {
		return nil, 0, fmt.Errorf("it cannot allocate %d bytes", size)
	}
	clear(memory)
	return memory, address, nil
}

func (in *instance) Text(address uint64) string {
	all := in.memory.bytes()
	rest := all[min(address, uint64(len(all))):]
	text, _, _ := bytes.Cut(rest[:min(len(rest), abi.MaxErrorBytes)], []byte{0})
	return string(text)
}

func (in *instance) Close() {
	in.module.Close(in.ctx)
	in.memory.Free()
}
