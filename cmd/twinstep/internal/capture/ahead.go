package capture

import (
	"bytes"
	"context"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"mvdan.cc/sh/v3/syntax"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// lookAhead follows a trial that was cut short. It starts each program that the trial's scripts name and that it has not reached,
// so that their libraries travel too. See journal/looking-ahead.md.
func (c *Check) lookAhead(ctx context.Context) {
	const mostPrograms = 64
	r, before := c.Recorder, len(c.Recorder.Programs)
	for commands := c.namedCommands(); len(commands) > 0 && len(r.Programs) < before+mostPrograms && ctx.Err() == nil; commands = commands[1:] {
		command, script, _ := strings.Cut(commands[0], " ")
		known, args := len(r.Programs), []string{"--version"} // whatever it makes of that, it loads its libraries first
		ahead := r.Ahead(command)
		if ahead == nil {
			c.isIncluded(command, strings.Contains(command, "/"))
			continue
		}
		runsScript := len(ahead.Args) > 1
		if c.isIncluded(script, script != "") {
			args, runsScript = []string{script}, true
		}
		if len(r.Programs) > known || runsScript && !isShell([]byte(path.Base(ahead.Executable))) {
			c.runAhead(ctx, ahead, args)
		}
		r.EndAhead(ahead)
		commands = append(commands, helpers[path.Base(command)]...)
	}
	if len(r.Programs) > 1 {
		r.AnticipateTools()
	}
}

func (c *Check) runAhead(ctx context.Context, r *home.Recorder, args []string) {
	const dataBytes = 96 << 20        // a guess at what it needs once it has work to do
	const patience = 10 * time.Second // for a script's imports, or a hundred libraries on a busy machine
	ahead := Check{Trial: Trial{Arguments: args}, capturing: capturing{Recorder: r}}
	if seen, _ := ahead.CaptureOnce(ctx, patience); seen != nil {
		c.Seen.MemoryBytes = max(c.Seen.MemoryBytes, seen.MemoryBytes+dataBytes)
		c.Seen.PeakBytes = max(c.Seen.PeakBytes, seen.PeakBytes+dataBytes)
	}
}

// isIncluded reports whether a script that another one runs travels, if the word is a path. One of the lab's
// own may hold anything, and no real run may reach it. So the lab is only told of it.
func (c *Check) isIncluded(script string, isPath bool) bool {
	real, err := filepath.EvalSymlinks(RealPath(script))
	if !isPath || err != nil {
		return false
	}
	e := c.Recorder.Entries[real]
	if info, err := os.Stat(real); (e == nil || !e.Sent) && err == nil && info.Mode().IsRegular() {
		terminal.Note("Warning: it may run %s after the point at which its trial was stopped. If it does, `--include %s` sends that now, with the software that it needs.", script, show.ShellWord(script))
	}
	return e != nil && e.Sent
}

var isShell = regexp.MustCompile(`^(#![^\n]*|\S*)\b(ba|da|k)?sh\b`).Match

var isInterpreter = regexp.MustCompile(`(^|/)((ba|da|k)?sh|python[\d.]*|Rscript|perl)$`).MatchString

var scriptEndings = []string{".sh", ".py", ".R", ".r", ".pl"}

// helpers are started by common programs, and wrappers start one that their arguments name.
var (
	helpers  = map[string][]string{"tar": {"/bin/sh", "gzip", "bzip2", "xz"}, "gunzip": {"gzip"}, "zcat": {"gzip"}}
	wrappers = []string{"command", "env", "exec", "find", "mpiexec", "mpirun", "nice", "nohup", "stdbuf", "time", "timeout", "xargs"}
)

// namedCommands returns, in order, those of the lab's own scripts that the trial has read, and of one that is an argument.
func (c *Check) namedCommands() (commands []string) {
	if i := slices.Index(c.Arguments, "-c"); i >= 0 && i+1 < len(c.Arguments) && isShell([]byte(path.Base(c.Recorder.Executable))) {
		commands = commandsInShell(c.Arguments[i+1])
	}
	for _, name := range c.Recorder.InBuild() {
		switch text := c.Recorder.Entries[name].Data; {
		case !home.IsLabsOwn(name):
		case path.Ext(name) == ".sh" || bytes.HasPrefix(text, []byte("#!")) && isShell(text):
			commands = append(commands, commandsInShell(string(text))...)
		case bytes.HasPrefix(text, []byte("#!")) || slices.Contains(scriptEndings, path.Ext(name)):
			commands = append(commands, commandsInOthers(string(text))...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(commands)))
}

// commandsInShell returns the words that a script may run as commands, each with any script that is its first argument. It goes as far as it can parse.
func commandsInShell(script string) (commands []string) {
	values, variables := map[string][]string{}, []string(nil) // those that hold a command
	add := func(words []*syntax.Word) {
		parts := words[0].Parts
		if quoted, ok := parts[0].(*syntax.DblQuoted); ok && len(parts) == 1 {
			parts = quoted.Parts
		}
		if len(parts) == 1 {
			if v, ok := parts[0].(*syntax.ParamExp); ok {
				variables = append(variables, v.Param.Value)
			}
		}
		command := firstField(words[0])
		if i := slices.IndexFunc(words[1:], func(w *syntax.Word) bool { return !strings.HasPrefix(w.Lit(), "-") }); command != nil && i >= 0 {
			if script := words[1+i].Lit(); slices.Contains(scriptEndings, path.Ext(script)) && isInterpreter(command[0]) {
				command[0] += " " + script
			}
		}
		commands = append(commands, command...)
	}
	syntax.NewParser().Stmts(strings.NewReader(script), func(s *syntax.Stmt) bool {
		syntax.Walk(s, func(node syntax.Node) bool {
			if a, ok := node.(*syntax.Assign); ok && a.Name != nil && a.Value != nil {
				values[a.Name.Value] = append(values[a.Name.Value], firstField(a.Value)...)
			} else if call, ok := node.(*syntax.CallExpr); ok {
				for i := range call.Args {
					if i == 0 || slices.Contains(wrappers, path.Base(call.Args[0].Lit())) {
						add(call.Args[i:])
					}
				}
			}
			return true
		})
		return true
	})
	for _, name := range variables {
		commands = append(commands, values[name]...)
	}
	return commands
}

// firstField returns that of a word which has no expansion in it, or nothing.
func firstField(word *syntax.Word) []string {
	text, isPlain := "", true
	syntax.Walk(word, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.Lit:
			text += node.Value
		case *syntax.SglQuoted:
			text += node.Value
		case nil, *syntax.Word, *syntax.DblQuoted:
		default:
			isPlain = false
		}
		return isPlain
	})
	if fields := strings.Fields(text); isPlain && len(fields) > 0 {
		return fields[:1]
	}
	return nil
}

// startsAnother matches a call in Python, R or Perl that starts a program, up to the end of its first string.
var startsAnother = regexp.MustCompile(`(?m)^[^#\n]*?\b(?:system2?|[Pp]open|run|call|check_call|check_output)\s*\(\s*(?:paste0?\(|sprintf\(|\[)?\s*f?(?:"([^"\n]+)"|'([^'\n]+)')`)

func commandsInOthers(script string) (commands []string) {
	for _, found := range startsAnother.FindAllStringSubmatch(script, -1) {
		commands = append(append(commands, "/bin/sh"), commandsInShell(found[1]+found[2])...)
	}
	return commands
}
