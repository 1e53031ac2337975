package ledger_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strconv"
	"testing"
)

// Two tables with one letter would compile, and read each other's records. This
// reads the source, since a list of the tables could miss the one just added.
func TestEveryTableHasALetterOfItsOwn(t *testing.T) {
	paths, _ := filepath.Glob("*.go")
	tables := map[string]string{}
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			spec, ok := node.(*ast.ValueSpec)
			if !ok || len(spec.Values) == 0 {
				continue
			}
			if kind, ok := spec.Type.(*ast.Ident); !ok || kind.Name != "table" {
				continue
			}
			name, letter := spec.Names[0].Name, ""
			if literal, ok := spec.Values[0].(*ast.BasicLit); ok {
				letter, _ = strconv.Unquote(literal.Value)
			}
			// The replica keeps all other bytes for itself.
			if len(letter) != 1 || letter <= " " || letter > "~" {
				t.Errorf("%s needs a printable ASCII letter", name)
			} else if other := tables[letter]; other != "" {
				t.Errorf("%s and %s are both %q", other, name, letter)
			}
			tables[letter] = name
		}
	}
	if tables["j"] != "jobs" {
		t.Errorf("found only %v", tables)
	}
}
