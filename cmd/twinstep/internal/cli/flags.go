package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/twinstep/twinstep/internal/sandbox"
)

// readDecimal makes every whole-number flag of a command and its children decimal.
// The flag library follows Go's syntax, in which 0200 is octal and means 128.
func readDecimal(command *cobra.Command) {
	wrap := func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int32", "int64", "uint", "uint32", "uint64":
			flag.Value = decimal{flag.Value}
		}
	}
	command.Flags().VisitAll(wrap)
	command.PersistentFlags().VisitAll(wrap)
	for _, child := range command.Commands() {
		readDecimal(child)
	}
}

// checkNotEmpty refuses an empty value of a flag that names a path, a batch or a token. That comes from a
// script's variable that is not set, and the command would go on as if the flag had not been given.
func checkNotEmpty(command *cobra.Command) (err error) {
	names := regexp.MustCompile(`DIR|PATH|FILE|BATCH|TOKEN|BUCKET`)
	command.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		kind, _ := pflag.UnquoteUsage(flag)
		if slices.Contains(values, "") && (names.MatchString(kind) || flag.Name == "batch" || flag.Name == "as-file") {
			err = fmt.Errorf("--%s: it is empty", flag.Name)
		}
	})
	return err
}

type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	n, ok := new(big.Int).SetString(strings.ReplaceAll(text, "_", ""), 10)
	if !ok {
		return errors.New("want a whole decimal number")
	}
	return d.Value.Set(n.String())
}

// Days is a flag's duration that also takes a whole number of days, as in 90d.
type Days time.Duration

func (d *Days) Type() string { return "duration" }

func (d *Days) String() string {
	if *d == 0 {
		return "" // so that the help shows no default
	}
	return time.Duration(*d).String()
}

func (d *Days) Set(text string) error {
	span, err := time.ParseDuration(text)
	if digits, ok := strings.CutSuffix(text, "d"); ok {
		var n uint64
		n, err = strconv.ParseUint(digits, 10, 16)
		span = time.Duration(n) * 24 * time.Hour
	}
	if err != nil {
		return errors.New("write it like 90d, 8h or 1h30m")
	}
	*d = Days(span)
	return nil
}

// Size is a flag's number of bytes, as people write it: 512MB, 2GiB.
type Size uint64

func (s *Size) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	if err != nil {
		return errors.New("want a size such as 512MB or 2GiB")
	}
	*s = Size(bytes)
	return nil
}

func (s Size) String() string {
	if s == 0 {
		return ""
	}
	return humanize.Bytes(uint64(s))
}

func (Size) Type() string { return "SIZE" }

// Logging is how a long-running command logs.
type Logging struct {
	Level slog.Level
	json  bool
}

// AddFlags lets a command's flags set l.
func (l *Logging) AddFlags(command *cobra.Command) {
	command.Flags().TextVar(&l.Level, "log-level", slog.LevelInfo, "log at this `LEVEL` and above: debug, info, warn or error")
	// Gains output that a program can parse. It is off because people read the default; turn it on in scripts. The gain was not measured. No
	// journal entry is about it.
	command.Flags().BoolVar(&l.json, "json", false, "log one JSON object per line")
}

// Logger writes to standard error.
func (l *Logging) Logger() *slog.Logger {
	options := &slog.HandlerOptions{Level: l.Level}
	if l.json {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

// AddSandboxFlags lets a command do without the jail.
func AddSandboxFlags(command *cobra.Command, config *sandbox.Config) {
	// Gains a machine that runs no stranger's native code, even in the jail. It is off because executables then cannot run there, and
	// WebAssembly took 4.5 times as long as C. Turn it on if you do not trust the jail, or the machine cannot have one. The gain was not
	// measured. See journal/jail.md.
	command.Flags().BoolVar(&config.WasmOnly, "wasm-only", false, "run no native code, not even in the jail")
}
