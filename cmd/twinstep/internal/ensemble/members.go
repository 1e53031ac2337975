package ensemble

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
)

// A Template is all of a command in which patterns may stand.
type Template struct {
	// Files are values of --file, and Variables are those of --env. A member has only the variables that patterns change.
	Args, Files, Variables []string
	// These are the values of --input and --input-file.
	Input, InputFile string
}

// A Member is one job: a template, with a value for each pattern.
type Member struct {
	Name string
	Template
	// RunTime is no part of what the member is: another does not make it run again.
	RunTime time.Duration
	// patterns are those of the template that make jobs, and values what they stand for here.
	patterns, values []string
	// taken has its values of --take.
	taken []string
	// start is the record of the folder in which it goes on, with --after.
	start     folder.Record
	startText []byte
}

// Only returns the one member of a command that is taken literally.
func Only(t Template) []Member {
	t.Variables = nil
	return []Member{{Name: "job", Template: t}}
}

// Of returns a member for each combination of a template's patterns, and of the rows of a table if that is not nil. Outside the arguments,
// a pattern that repeats an earlier one goes in step with it, so that a member gets its own namelist and its own restart file.
// runTime and shared are other words, with no patterns but names such as {n}. It also returns all that the members make of shared.
func Of(t Template, table *batchfile.Table, runTime string, shared ...string) (members []Member, spelled []string, err error) {
	words := slices.Concat(t.Args, t.Files)
	for _, variable := range t.Variables { // a member is called 7, and not SLURM_ARRAY_TASK_ID=7
		_, value, _ := strings.Cut(variable, "=")
		words = append(words, value)
	}
	files, variables, input := len(t.Args), len(t.Args)+len(t.Files), len(words)
	words = append(append(words, t.Input, t.InputFile, runTime), shared...)
	sweep, err := batchfile.NewSweep(words, files, table)
	if err != nil {
		return nil, nil, err
	} else if sweep.IsPlain() {
		return Only(t), shared, nil
	}
	patterns := sweep.Sources()
	for p := range sweep.Points() {
		m := Member{Name: strings.ReplaceAll(p.Name, "/", "_"), patterns: patterns, values: p.Values()}
		if err := batchfile.CheckJobName(m.Name); err != nil {
			return nil, nil, err
		}
		for i, word := range words {
			switch {
			case i < files:
				m.Args = append(m.Args, p.Word(i))
			case i < variables:
				m.Files = append(m.Files, p.File(i))
			case i < input && (sweep.Varies(i) || p.Word(i) != word):
				m.Variables = append(m.Variables, strings.TrimSuffix(t.Variables[i-variables], word)+p.Word(i))
			case i > input+2:
				spelled = append(spelled, p.Word(i))
			}
		}
		m.Args, m.Input, m.InputFile = slices.Clip(m.Args), p.Word(input), p.Word(input+1)
		if runTime != "" {
			if m.RunTime, err = batchfile.ParseRunTime(p.Word(input + 2)); err != nil {
				return nil, nil, fmt.Errorf("%s: %w", m.Name, err)
			}
		}
		members = append(members, m)
	}
	return members, slices.Compact(slices.Sorted(slices.Values(spelled))), nil
}

// Unexpand guesses whether a shell has written out a range that was not in quotes. The guess is fit only for advice. It turns
// "seed=1 seed=2 seed=3" back into "seed={1..3}". It returns the new arguments and that pattern, or
// an empty pattern if the arguments have one already, or have no such run.
//
// "10 20 30" may well be a model's own parameters. So a run that counts in steps other than one must be longer.
func Unexpand(args []string) (folded []string, pattern string) {
	const leastByOne, leastByMore = 3, 5
	if slices.ContainsFunc(args, batchfile.HasPattern) {
		return args, ""
	}
	number := regexp.MustCompile(`[0-9]{1,18}`)
	for from := 0; from+leastByOne <= len(args); from++ {
		for _, at := range number.FindAllStringIndex(args[from], -1) {
			before, digits, after := args[from][:at[0]], args[from][at[0]:at[1]], args[from][at[1]:]
			first, _ := strconv.Atoi(digits)
			second, _ := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(args[from+1], before), after))
			step, count := second-first, 1
			nth := func(n int) string { return padLike(digits, first+n*step) }
			for step > 0 && from+count < len(args) && args[from+count] == before+nth(count)+after {
				count++
			}
			switch {
			case step == 1 && count >= leastByOne:
				pattern = fmt.Sprintf("%s{%s..%s}%s", before, digits, nth(count-1), after)
			case count >= leastByMore:
				pattern = fmt.Sprintf("%s{%s..%s..%d}%s", before, digits, nth(count-1), step, after)
			default:
				continue
			}
			return slices.Concat(args[:from], []string{pattern}, args[from+count:]), pattern
		}
	}
	return args, ""
}

func padLike(digits string, n int) string { return fmt.Sprintf("%0*d", len(digits), n) }

// likeness puts something else in place of each of a member's values in a name. with is told which value it is, and to how many
// digits the name pads it. It is fit only for advice, and never says what a job is sent.
func (m Member) likeness(name string, with func(value, width int) string) string {
	var result strings.Builder
	for rest := name; rest != ""; {
		digits := rest[:len(rest)-len(strings.TrimLeft(rest, "0123456789"))]
		found, text := "", ""
		for i, value := range m.values {
			switch isNumber := strings.Trim(value, "0123456789") == ""; {
			case found != "":
			case isNumber && digits != "" && strings.TrimLeft(digits, "0") == strings.TrimLeft(value, "0"):
				if found, text = digits, with(i, 0); digits[0] == '0' {
					text = with(i, len(digits))
				}
			case !isNumber && strings.HasPrefix(rest, value):
				found, text = value, with(i, -1)
			}
		}
		if found == "" {
			found = rest[:max(len(digits), 1)]
			text = found
		}
		result.WriteString(text)
		rest = rest[len(found):]
	}
	return result.String()
}

// padded gives each whole number in a text at least this many digits, and no other leading zero. A negative width changes nothing.
func padded(text string, width int) string {
	if width < 0 {
		return text
	}
	return wholeNumber().ReplaceAllStringFunc(text, func(digits string) string {
		digits = cmp.Or(strings.TrimLeft(digits, "0"), "0")
		return strings.Repeat("0", max(0, width-len(digits))) + digits
	})
}

var wholeNumber = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`[0-9]+`) })

// rename returns what another member may call a file that this one has asked for: "wind_007.nc" for member 12 is "wind_012.nc".
func (m Member) rename(name string, other Member) string {
	return m.likeness(name, func(value, width int) string { return padded(other.values[value], width) })
}

// patternFor returns a pattern that goes in step with the members, and gives this one the name: "wind_{001..100}.nc".
func (m Member) patternFor(name string) string {
	return m.likeness(name, func(value, width int) string {
		switch pattern := m.patterns[value]; {
		case batchfile.HasPattern(pattern):
			return padded(pattern, width)
		case width > len(m.values[value]): // it is a column
			return fmt.Sprintf("%s:0%d}", strings.TrimSuffix(pattern, "}"), width)
		default:
			return pattern
		}
	})
}
