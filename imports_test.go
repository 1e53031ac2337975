package twinstep_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/twinstep/twinstep/"

// An importRule forbids the packages that match from to import those that match
// to. Paths within the module leave out its name. Test files are exempt.
type importRule struct {
	why              string
	from, to, except string
	indirect         bool // the rule covers what those imports import, too
}

var importRules = []importRule{{
	why:  "the protocol does no I/O",
	from: `^internal/protocol/`, to: `^(os|net|syscall|log|crypto/rand|crypto/tls|io/fs|io/ioutil|connectrpc.com|golang.org/x/sys)(/|$)`,
	except: `^golang.org/x/sys/cpu$`, // it only says whether the processor has AES
}, {
	why:  "the protocol depends on nothing else of ours but the schemas",
	from: `^internal/protocol/`, to: `^(internal|client|cmd)`, except: `^internal/protocol/`, indirect: true,
}, {
	why:  "the game decides one run, and knows nothing of workers' standing, storage or scheduling",
	from: `^internal/protocol/game$`, to: `^internal/protocol/(ledger|roster|reputation|trust|labs|schedule|messaging)`, indirect: true,
}, {
	why:  "the roster knows nothing of jobs",
	from: `^internal/protocol/roster$`, to: `^internal/protocol/(game|ledger|referee|trace|schedule)`, indirect: true,
}, {
	why:  "trust decides, and only the ledger acts",
	from: `^internal/protocol/trust$`, to: `^internal/protocol/(ledger|schedule)`, indirect: true,
}, {
	why:  "the scheduler's parts see only views of the ledger",
	from: `^internal/protocol/schedule/`, to: `^internal/protocol/(ledger|game|roster|trust|throughput)$`,
}, {
	why:  "only the commands that rehearse faults use the test tools",
	from: `^(internal/(coordinator|network|notify|sandbox|storage|worker)|client)`, to: `^internal/testbed/`,
}, {
	why:  "the client contains no server code",
	from: `^client$`, indirect: true,
	to: `^(internal/(coordinator|worker|sandbox$|storage/(blob|replica)|protocol/(ledger|referee|schedule|messaging))|proto/twinstep/ledger)`,
}, {
	why:  "storage, the network and the sandbox know nothing of the processes that use them",
	from: `^internal/(storage|network|sandbox|notify)`, to: `^(internal/(coordinator|worker|protocol/(ledger|schedule|messaging))|client)`,
}, {
	why:  "a file format needs nothing that runs a program",
	from: `^internal/storage/`, to: `^internal/sandbox`, indirect: true,
}, {
	why:  "a worker knows nothing of the ledger or of a node",
	from: `^internal/worker`, to: `^(internal/(coordinator|protocol/(ledger|schedule))|proto/twinstep/ledger)`, indirect: true,
}, {
	why:  "a node's configuration is plain data",
	from: `^internal/coordinator/config$`, to: `^internal/(protocol/(ledger|schedule)|coordinator/)`, indirect: true,
}}

func TestImportsPointOneWay(t *testing.T) {
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}}|{{join .Imports " "}}|{{join .Deps " "}}`, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, rule := range importRules {
		from, to, covered := regexp.MustCompile(rule.from), regexp.MustCompile(rule.to), false
		for line := range strings.Lines(string(listing)) {
			fields := strings.Split(line, "|")
			name, imports := strings.TrimPrefix(fields[0], module), fields[1]
			if !from.MatchString(name) {
				continue
			}
			if covered = true; rule.indirect {
				imports = fields[2]
			}
			for _, path := range strings.Fields(imports) {
				if strings.HasPrefix(path, "internal/") {
					continue // the standard library's own
				}
				path = strings.TrimPrefix(path, module)
				if to.MatchString(path) && (rule.except == "" || !regexp.MustCompile(rule.except).MatchString(path)) {
					t.Errorf("%s imports %s, but %s", name, path, rule.why)
				}
			}
		}
		if !covered {
			t.Errorf("no package matches %s", rule.from)
		}
	}
}

// The records share a Go package with the commands that the scheduler proposes, so no rule on imports can keep them from it.
func TestTheSchedulerNamesNoRecord(t *testing.T) {
	schema, err := os.ReadFile("proto/twinstep/ledger/state.proto")
	if err != nil {
		t.Fatal(err)
	}
	forbidden := []string{`view\.Records`}
	for _, message := range regexp.MustCompile(`(?m)^message (\w+)`).FindAllSubmatch(schema, -1) {
		forbidden = append(forbidden, `ledgerpb\.`+string(message[1]))
	}
	files, _ := filepath.Glob("internal/protocol/schedule/*/*.go")
	if len(files) == 0 || !slices.Contains(forbidden, `ledgerpb\.Job`) {
		t.Fatal("the scheduler or the records have moved")
	}
	record := regexp.MustCompile(`\b(` + strings.Join(forbidden, "|") + `)\b`)
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if name := record.Find(source); name != nil {
			t.Errorf("%s names %s. Add the fact that it needs to package view", file, name)
		}
	}
}
