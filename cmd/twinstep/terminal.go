package main

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// A colour is the parameter of a terminal's escape sequence.
type colour string

const (
	plain  colour = ""
	bold   colour = "1"
	faint  colour = "2"
	red    colour = "31"
	green  colour = "32"
	yellow colour = "33"
)

const clearLine = "\r\x1b[K"

var escapes = map[*os.File]bool{os.Stdout: takesEscapes(os.Stdout), os.Stderr: takesEscapes(os.Stderr)}

func isTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

func takesEscapes(f *os.File) bool {
	oldConsole := runtime.GOOS == "windows" && os.Getenv("WT_SESSION") == ""
	return isTerminal(f) && os.Getenv("TERM") != "dumb" && !oldConsole
}

// paint colours text that is bound for f, if that is a terminal.
func paint(f *os.File, c colour, text string) string {
	if c == plain || !escapes[f] || os.Getenv("NO_COLOR") != "" {
		return text
	}
	return "\x1b[" + string(c) + "m" + text + "\x1b[0m"
}

// printable spells out whatever could steer a terminal. Workers choose some of
// the text that the cluster reports, so all of it passes through here.
func printable(s string) string {
	if !strings.ContainsFunc(s, unprintable) {
		return s
	}
	var b strings.Builder
	for _, r := range s {
		if unprintable(r) {
			b.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			b.WriteRune(r)
		}
	}
	return b.String()
}

func unprintable(r rune) bool { return !unicode.IsPrint(r) || r == unicode.ReplacementChar }

// printableLines is printable for our own messages of several lines.
func printableLines(s string) string {
	lines := strings.Split(strings.TrimSpace(s), "\n")
	for i, line := range lines {
		lines[i] = printable(strings.ReplaceAll(line, "\t", "  "))
	}
	return strings.Join(lines, "\n")
}

// note tells the person at the terminal something that is not data.
func note(format string, args ...any) {
	eraseProgress()
	fmt.Fprintln(os.Stderr, printable(fmt.Sprintf(format, args...)))
}

// line prints one line of data for people.
func (a *app) line(format string, args ...any) {
	fmt.Fprintln(a.out, printable(fmt.Sprintf(format, args...)))
}

// logging is how a long-running command logs.
type logging struct {
	level slog.Level
	json  bool
}

func (l *logging) addFlags(command *cobra.Command) {
	command.Flags().TextVar(&l.level, "log-level", slog.LevelInfo, "log at this `LEVEL` and above: debug, info, warn or error")
	command.Flags().BoolVar(&l.json, "log-json", false, "log one JSON object per line")
}

func (l *logging) logger() *slog.Logger {
	options := &slog.HandlerOptions{Level: l.level}
	if l.json {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

// word turns the name of an enum's value, such as OUTCOME_BOTH_WRONG, into the
// word that people and scripts see: both-wrong.
func word(value fmt.Stringer, prefix string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(value.String(), prefix)), "_", "-")
}

// count writes "1 job" and "2 jobs".
func count[N int | uint32 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// brief rounds a duration to what a person cares about.
func brief(d time.Duration) string {
	switch d = max(d, 0); {
	case d < time.Second:
		return d.Round(time.Millisecond).String()
	case d < 10*time.Second:
		return d.Round(100 * time.Millisecond).String()
	case d < time.Hour:
		return d.Round(time.Second).String()
	}
	return strings.TrimSuffix(d.Round(time.Minute).String(), "0s")
}

func between(fromMs, toMs int64) string { return brief(time.Duration(toMs-fromMs) * time.Millisecond) }

func clock(unixMs int64) string { return time.UnixMilli(unixMs).Format(time.DateTime) }
