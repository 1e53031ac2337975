package capture

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
	"github.com/twinstep/twinstep/internal/storage/secret"
)

// Each variable of the lab's is of one of three kinds:
//
//   - It travels, because --env names it or it is part of the session ([home.IsOfSession]).
//   - It describes a machine that the job is not on ([isOfMachine]). A job does not have it.
//   - It is withheld. A trial that reads it is refused, and a job that reads it fails (see package home).
//
// Nobody can see which variables a program takes from a copy of them all. With --clean-env the lab says that no withheld one matters,
// so a copy may lack those. One that the program asks for by name shows the lab to be wrong, and is refused as ever.

// machineNames are about the network, the processor, speed and buffers. The jail has its own of each, or none.
// They are spelled out, unless their prefix is the name of a library that the jail runs.
var machineNames = regexp.MustCompile(`^(PWD|OLDPWD|SHLVL|TMPDIR|(XDG|TWINSTEP)_\w+|SSH_(AGENT_PID|ASKPASS|AUTH_SOCK|CLIENT|CONNECTION|TTY)|` +
	`COLORTERM|WAYLAND_DISPLAY|(NO|FORCE)_COLOR|TERMINFO(_DIRS)?|MPLBACKEND|` +
	`(?i:(\w+_)?(https?|ftp|socks\d?|rsync|grpc|all|no)_proxy)|SSL_CERT_(FILE|DIR)|\w+_CA_(BUNDLE|CERTS)|` +
	`((G|LIB)?OMP|KMP|MKL|OPENBLAS|BLIS|MALLOC|OPENSSL|OMPI|PMIX|HYDRA|MPIR_CVAR|UCX)_\w+|CONDA_(DEFAULT_ENV|EXE|PREFIX_\d+|PROMPT_MODIFIER|PYTHON_EXE|SHLVL)|` +
	`LD_(BIND_NO[TW]|DEBUG|DEBUG_OUTPUT|RUN_PATH|WARN)|GLIBC_TUNABLES|NPY_(DIS|EN)ABLE_CPU_FEATURES|NUMPY_MADVISE_HUGEPAGE|HDF5_USE_FILE_LOCKING|` +
	`PYTHON(UNBUFFERED|FAULTHANDLER|STARTUP|PYCACHEPREFIX|BREAKPOINT)|GFORTRAN_UNBUFFERED_\w+|RUST_(LIB_)?BACKTRACE)$`)

var (
	terminalType = regexp.MustCompile(`^(xterm|screen|tmux|vt\d|rxvt|linux$|dumb$|ansi$|alacritty|foot|kitty|konsole|gnome|putty|st-|wezterm|eterm|unknown$)`)
	xDisplay     = regexp.MustCompile(`^[^\d:]*(\d+(\.\d+){3}|[\w./-]*[a-z][\w./-]*)?:\d+(\.\d+)?$`)
)

// isOfMachine judges a plain word by its value, since a model may use it too: TEMP for a temperature, or TERM for a term of a series.
func isOfMachine(name, value string) bool {
	switch name {
	case "TMP", "TEMP":
		info, err := os.Stat(value)
		return strings.HasPrefix(value, "/") && err == nil && info.IsDir()
	case "SHELL", "EDITOR", "VISUAL", "PAGER":
		command, _, _ := strings.Cut(value, " ")
		_, err := exec.LookPath(command)
		return err == nil
	case "TERM":
		return terminalType.MatchString(value)
	case "DISPLAY":
		return xDisplay.MatchString(value)
	}
	return machineNames.MatchString(name) && !home.IsOfSession(name)
}

// blasThreads is the one default that is not the lab's. OpenBLAS starts a thread for each core when it is loaded, and takes over
// 100 MiB for each, which workers would have to set aside. Their number changes only last digits. See journal/the-labs-session.md.
const blasThreads = "OPENBLAS_NUM_THREADS"

// labsSession describes the session in which this command was given.
func labsSession() *home.Session {
	s := &home.Session{UserID: uint32(os.Getuid()), GroupID: uint32(os.Getgid()), UsableCores: min(runtime.NumCPU(), home.MaxCores), Machine: home.LabsMachine()}
	s.Cores = min(max(outside.OnlineCores(), s.UsableCores), home.MaxCores)
	cores := outside.CoresOfGroup()
	s.Parts = home.PartsOf(os.DirFS("/sys/devices/system/cpu"), cores[:min(len(cores), s.Cores)])
	for _, variable := range os.Environ() {
		name, value, _ := strings.Cut(variable, "=")
		isCount := !strings.HasSuffix(name, "_THREADS") || strings.Trim(value, "0123456789, ") == ""
		if home.IsOfSession(name) && isCount && utf8.ValidString(value) && secret.Variable(variable) == "" {
			s.Variables = append(s.Variables, variable)
		}
	}
	if _, isSet := os.LookupEnv(blasThreads); !isSet {
		s.Variables = append(s.Variables, blasThreads+"=1")
	}
	slices.Sort(s.Variables)
	return s
}

// namedVariables returns those of --env, as NAME=VALUE.
func (c *capturing) namedVariables() (variables []string, err error) {
	// Like PATH, this one only says where the program is. The paths in it travel in any case. An image has its own.
	if value := os.Getenv("LD_LIBRARY_PATH"); value != "" && c.image == "" {
		variables = append(variables, "LD_LIBRARY_PATH="+value)
	}
	for _, v := range c.variables {
		if value, set := os.LookupEnv(v); set {
			v += "=" + value
		}
		name, _, hasValue := strings.Cut(v, "=")
		if !hasValue || name == "" {
			return nil, fmt.Errorf("--env: %q is not set: export it, or write NAME=VALUE", name)
		}
		if !utf8.ValidString(v) {
			return nil, fmt.Errorf("--env: %q is not UTF-8, and would reach the jobs changed", name)
		}
		if err := secret.RefuseWords(nil, []string{v}, nil); err != nil {
			return nil, fmt.Errorf("--env: %w", err)
		}
		variables = append(variables, v)
	}
	return variables, nil
}

// variablesOfEnv returns the values of those that --env names, without the others that travel by themselves.
func (c *capturing) variablesOfEnv() []string {
	nameOf := func(variable string) string { name, _, _ := strings.Cut(variable, "="); return name }
	return slices.DeleteFunc(slices.Clone(c.Recorder.Variables), func(variable string) bool {
		return !slices.ContainsFunc(c.variables, func(named string) bool { return nameOf(named) == nameOf(variable) })
	})
}

// Unreadable returns the names of the variables that are withheld, unless the lab has said that they do not matter.
func (c *capturing) Unreadable() []string {
	if c.CleanEnv {
		return nil
	}
	return c.withheld()
}

// withheld returns their names in order.
func (c *capturing) withheld() (names []string) {
	isName := regexp.MustCompile(`^([\w.-]{1,255}|BASH_FUNC_[\w.:-]{1,200}(%%|\(\)))$`).MatchString
	jobs := kernel.Variables(c.Recorder.Tree)
	for _, variable := range append(os.Environ(), c.secretsOfImage...) {
		name, value, _ := strings.Cut(variable, "=")
		isJobs := slices.ContainsFunc(jobs, func(v string) bool { return strings.HasPrefix(v, name+"=") })
		if !isJobs && !isOfMachine(name, value) && isName(name) && name != "_" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// MayMissVariables reports whether the lab's word is all that keeps the trial from missing one. With none withheld, nobody sees it copy them.
func (c *capturing) MayMissVariables() bool {
	return c.CleanEnv && (len(c.Recorder.CopiedVariables()) > 0 || len(c.withheld()) == 0)
}

// WithheldDigest changes with the withheld variables. Workers may
// come to see it, so it is short, and leaves out what looks like a key.
func (c *capturing) WithheldDigest(salt string) string {
	digest := sha256.New()
	fmt.Fprintln(digest, salt)
	for _, name := range c.withheld() {
		if variable := name + "=" + os.Getenv(name); secret.Variable(variable) == "" {
			fmt.Fprintf(digest, "%q", variable)
		}
	}
	return fmt.Sprintf("%.4x", digest.Sum(nil))
}

// IsEmptyVariable reports whether a variable is set here, to nothing.
func IsEmptyVariable(name string) bool {
	value, isSet := os.LookupEnv(name)
	return isSet && value == ""
}
