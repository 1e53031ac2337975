package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/bundle"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func init() { register(forLab, programCommand) }

func programCommand(a *app) *cobra.Command {
	return parent("program", "Add, list and check your own models", programAddCommand(a), programListCommand(a), programCheckCommand(a))
}

func programAddCommand(a *app) *cobra.Command {
	var limits programLimits
	command := a.listing(&cobra.Command{
		Use:   "add NAME FILE...",
		Short: "Store a program, for jobs to name",
		Long: `Stores the builds of a program that is written to twinstep.h: a WebAssembly module,
shared libraries for one platform each, or both. All must give the same bits. A build
given as FILE@VARIANT is run only by machines that ask for that variant.

The builds and the limits together have one digest. A job that says NAME is pinned,
when it is submitted, to the version added last; one that says NAME@DIGEST chooses.`,
		Example: `  twinstep program add ice ice.wasm
  twinstep program add ice ice.wasm ice-amd64.so ice-arm64.so ice-avx512.so@avx512`,
		Args: cobra.MinimumNArgs(2),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		b, err := limits.bundle(args[1:])
		if err != nil {
			return err
		}
		added, err := c.AddProgram(ctx, args[0], client.Program{Builds: b.Builds, MemoryBytes: b.MemoryBytes, StepLimit: limits.step})
		if err != nil {
			return err
		}
		return programView.print(a, these(added))
	})
	limits.addFlags(command)
	return command
}

func programListCommand(a *app) *cobra.Command {
	return a.listing(&cobra.Command{
		Use:     "list",
		Short:   "List the programs, the latest version of each first",
		Example: `  twinstep program list`,
		Args:    arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return programView.print(a, c.Programs(ctx))
	})
}

var programView = view[*pb.Program]{
	headers: []string{"NAME", "DIGEST", "BUILDS", "MEMORY", "STEP", "ADDED"},
	cells: func(p *pb.Program) []any {
		digest, b := hex.EncodeToString(p.Digest[:min(6, len(p.Digest))]), p.Bundle
		if b == nil {
			return []any{p.Name, digest, "built in", "", "", ""}
		}
		return []any{p.Name, digest, strings.Join(b.Platforms, " "), fmt.Sprint(b.MemoryBytes>>20, " MiB"), between(0, b.StepMs), clock(p.AddedMs)}
	},
	json: func(p *pb.Program) any {
		return struct {
			Name        string   `json:"name"`
			Digest      string   `json:"digest"`
			Builds      []string `json:"builds,omitempty"`
			MemoryBytes uint64   `json:"memory_bytes,omitempty"`
			StepMs      int64    `json:"step_ms,omitempty"`
			AddedMs     int64    `json:"added_ms,omitempty"`
		}{p.Name, hex.EncodeToString(p.Digest), p.Bundle.GetPlatforms(), p.Bundle.GetMemoryBytes(), p.Bundle.GetStepMs(), p.AddedMs}
	},
}

// programLimits are the flags that go with a program's files.
type programLimits struct {
	memoryMiB uint32
	step      time.Duration
}

func (l *programLimits) addFlags(command *cobra.Command) {
	command.Flags().Uint32Var(&l.memoryMiB, "memory-mib", uint32(bundle.DefaultLimits.MemoryBytes>>20), "fail if the program uses over `N` MiB beyond its input and state")
	command.Flags().DurationVar(&l.step, "step-limit", time.Duration(bundle.DefaultLimits.StepMs)*time.Millisecond, "fail if one step takes more processor time than this")
}

// bundle reads builds, each given as FILE or FILE@VARIANT.
func (l *programLimits) bundle(files []string) (*bundle.Bundle, error) {
	b := &bundle.Bundle{Limits: bundle.Limits{MemoryBytes: uint64(l.memoryMiB) << 20, StepMs: l.step.Milliseconds()}, Builds: map[string][]byte{}}
	for _, file := range files {
		code, err := os.ReadFile(file)
		var variant string
		if at := strings.LastIndexByte(file, '@'); at >= 0 && errors.Is(err, os.ErrNotExist) {
			file, variant = file[:at], file[at+1:]
			code, err = os.ReadFile(file)
		}
		if err != nil {
			return nil, badInput(err)
		}
		platform, err := bundle.PlatformOf(code, variant)
		if err == nil && b.Builds[platform] != nil {
			err = fmt.Errorf("it is the second build for %s; give one of them as FILE@VARIANT", platform)
		}
		if err != nil {
			return nil, badInput(fmt.Errorf("%s: %w", file, err))
		}
		b.Builds[platform] = code
	}
	if err := b.Check(); err != nil {
		return nil, badInput(err)
	}
	return b, nil
}
