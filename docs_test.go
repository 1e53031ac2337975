package twinstep_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// manual returns the text of each page that users read, by its path.
func manual(t *testing.T) map[string]string {
	t.Helper()
	pages := map[string]string{}
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/internals/*.md", "measure/*.md", "measure/*/*.md", "python/*.md", "deploy/*/*.md", "check/README.md"} {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			pages[path] = read(t, path)
		}
	}
	return pages
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

var (
	link        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^a-z0-9_ -]`)
)

// anchors returns the names by which a link can point to the page's headings.
func anchors(page string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return names
}

func TestEveryLinkInTheManualLeadsSomewhere(t *testing.T) {
	for path, text := range manual(t) {
		for _, match := range link.FindAllStringSubmatch(text, -1) {
			target, anchor := path, match[2]
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(path), match[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", path, err)
			} else if anchor != "" && !slices.Contains(anchors(read(t, target)), anchor) {
				t.Errorf("%s: %s has no heading #%s", path, target, anchor)
			}
		}
	}
}

// A bug's id means nothing to a user. The journal has them.
func TestTheManualNamesNoBugByItsID(t *testing.T) {
	id := regexp.MustCompile(`\b(known|break-[a-z]+|clients?|operator|checker|promises|protocol|jail|leads|core|storage|edges)\d*-\d+\b`)
	for path, text := range manual(t) {
		if ids := id.FindAllString(text, -1); len(ids) > 0 {
			t.Errorf("%s names %v", path, ids)
		}
	}
}

// The rules and the rare cases belong in docs/internals, which has no limit.
func TestTheManualIsShort(t *testing.T) {
	const mostWords = 18_000
	words := 0
	for path, text := range manual(t) {
		if filepath.Dir(path) == "docs" {
			words += len(strings.Fields(text))
		}
	}
	if words > mostWords {
		t.Errorf("the pages in docs have %d words, and may have %d", words, mostWords)
	}
}

func TestTheReadmeIsShort(t *testing.T) {
	const mostWords = 1200
	if words := len(strings.Fields(read(t, "README.md"))); words > mostWords {
		t.Errorf("the README has %d words, and may have %d", words, mostWords)
	}
}
