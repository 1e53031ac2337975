package ensemble

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/internal/storage/batchfile"
)

// A Member is one job.
type Member struct {
	Name string
	// Files are values of --file.
	Args, Files []string
	// values are what its patterns stand for.
	values []string
}

// Only returns the one member of a command that is taken literally.
func Only(args, files []string) []Member { return []Member{{Name: "job", Args: args, Files: files}} }

// Of returns a member for each combination of the patterns in some arguments and files, which are as for [batchfile.Sweep].
// A file's pattern that repeats an earlier one goes in step with it, so that a member gets its own namelist and its own restart file.
func Of(args, files []string) ([]Member, error) {
	const separator = " \x00" // no argument holds the second, and no pattern reaches across the first
	template := strings.Join(slices.Concat(args, files), separator)
	if !batchfile.HasPattern(template) {
		return Only(args, files), nil
	}
	jobs, err := batchfile.SweepInStep(template, len(strings.Join(args, separator)))
	if err != nil {
		return nil, err
	}
	var members []Member
	for name, text := range jobs {
		words := strings.Split(text, separator)
		m := Member{Name: strings.ReplaceAll(name, "/", "_"), Args: words[:len(args)], Files: words[len(args):]}
		if err := batchfile.CheckJobName(m.Name); err != nil {
			return nil, err
		}
		for part := range strings.SplitSeq(name, ",") {
			m.values = append(m.values, part[strings.Index(part, "=")+1:])
		}
		members = append(members, m)
	}
	return members, nil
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

// Rename guesses what another member calls a file that this one has asked for: "wind_007.nc" for member 12
// is "wind_012.nc". It returns the name as it is, if that holds none of this member's values.
func (m Member) Rename(name string, other Member) string {
	var replacements []string
	numbers := map[int]int{}
	for i, value := range m.values {
		ours, ourErr := strconv.Atoi(value)
		theirs, theirErr := strconv.Atoi(other.values[i])
		if _, taken := numbers[ours]; ourErr != nil || theirErr != nil {
			replacements = append(replacements, value, other.values[i])
		} else if !taken {
			numbers[ours] = theirs
		}
	}
	var renamed strings.Builder
	for rest := name; rest != ""; {
		digits := rest[:len(rest)-len(strings.TrimLeft(rest, "0123456789"))]
		ours, err := strconv.Atoi(digits)
		switch theirs, ok := numbers[ours]; {
		case err != nil || !ok:
			digits = rest[:max(len(digits), 1)]
			renamed.WriteString(digits)
		case digits[0] == '0':
			renamed.WriteString(padLike(digits, theirs))
		default:
			renamed.WriteString(strconv.Itoa(theirs))
		}
		rest = rest[len(digits):]
	}
	return strings.NewReplacer(replacements...).Replace(renamed.String())
}
