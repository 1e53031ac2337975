package wasm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
)

const (
	wasi = "wasi_snapshot_preview1"

	success, badFile, badAddress = 0, 8, 21 // WASI's error numbers
	maxSaidBytes                 = 200
)

type importable struct {
	params, results []api.ValueType
	call            api.GoModuleFunc
}

// importables are what printf, assert, exit and getenv need. None of them tells a
// program anything about the machine.
var importables = map[string]importable{
	"fd_write":          {words(4), words(1), write},
	"fd_close":          {words(1), words(1), returns(badFile)},
	"fd_fdstat_get":     {words(2), words(1), describeTerminal},
	"fd_seek":           {slices.Insert(words(3), 1, api.ValueTypeI64), words(1), returns(badFile)},
	"environ_get":       {words(2), words(1), returns(success)},
	"environ_sizes_get": {words(2), words(1), noEnvironment},
	"proc_exit":         {words(1), nil, exit},
}

// provideImports refuses a module that imports anything else. Failing the call
// instead would tell its author only when a job got that far.
func provideImports(ctx context.Context, r wazero.Runtime, module wazero.CompiledModule) error {
	if len(module.ImportedMemories()) > 0 {
		return errors.New("it imports a memory, and must bring its own")
	}
	var denied []string
	for _, f := range module.ImportedFunctions() {
		from, name, _ := f.Import()
		offer, ok := importables[name]
		if !ok || from != wasi || !slices.Equal(f.ParamTypes(), offer.params) || !slices.Equal(f.ResultTypes(), offer.results) {
			denied = append(denied, name)
		}
	}
	if len(denied) > 0 {
		return fmt.Errorf("it imports %.200s, but a program has no files, network, clock or randomness", strings.Join(denied, ", "))
	}
	builder := r.NewHostModuleBuilder(wasi)
	for name, offer := range importables {
		builder.NewFunctionBuilder().WithGoModuleFunction(offer.call, offer.params, offer.results).Export(name)
	}
	_, err := builder.Instantiate(ctx)
	return err
}

func returns(errno uint64) api.GoModuleFunc {
	return func(_ context.Context, _ api.Module, stack []uint64) { stack[0] = errno }
}

// write keeps only the end of what is printed, to explain a failure with.
func write(ctx context.Context, m api.Module, stack []uint64) {
	in, memory := ctx.Value(instanceKey{}).(*instance), m.Memory()
	pieces, count, written := uint32(stack[1]), uint32(stack[2]), uint32(0)
	stack[0] = badAddress
	for i := range count {
		piece, ok := memory.ReadUint64Le(pieces + 8*i) // an address and a size
		text, inBounds := memory.Read(uint32(piece), uint32(piece>>32))
		if !ok || !inBounds {
			return
		}
		written += uint32(len(text))
		in.said = append(in.said, text[max(0, len(text)-maxSaidBytes):]...)
		in.said = slices.Delete(in.said, 0, max(0, len(in.said)-maxSaidBytes))
	}
	if memory.WriteUint32Le(uint32(stack[3]), written) {
		stack[0] = success
	}
}

// describeTerminal makes the C library pass on each line as it is printed.
func describeTerminal(_ context.Context, m api.Module, stack []uint64) {
	const characterDevice = 2
	stack[0] = success
	if !m.Memory().Write(uint32(stack[1]), []byte{0: characterDevice, 23: 0}) {
		stack[0] = badAddress
	}
}

func noEnvironment(_ context.Context, m api.Module, stack []uint64) {
	count, size := uint32(stack[0]), uint32(stack[1])
	stack[0] = success
	if !m.Memory().WriteUint32Le(count, 0) || !m.Memory().WriteUint32Le(size, 0) {
		stack[0] = badAddress
	}
}

func exit(_ context.Context, _ api.Module, stack []uint64) {
	panic(halt{fmt.Errorf("it called exit(%d)", int32(stack[0]))})
}
