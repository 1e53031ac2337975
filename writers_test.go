package twinstep_test

import (
	"go/ast"
	"go/token"
	"go/types"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

const recordsPackage = module + "proto/twinstep/ledger"

// The records are generated, so their fields cannot be hidden. This finds every write to one instead. Test files are exempt.
func TestOnlyTheGameWritesAJob(t *testing.T) {
	var byTheGame int
	for _, p := range packagesThatReachTheRecords(t) {
		for _, file := range p.Syntax {
			for _, declaration := range file.Decls {
				for _, w := range writesIn(declaration, p.TypesInfo) {
					at := p.Fset.Position(w.pos)
					switch {
					case p.PkgPath == module+"internal/coordinator/api" && slices.Contains(fieldsOfAnswers, w.field):
					case p.PkgPath != module+"internal/protocol/game":
						t.Errorf("%s writes %s. Make that a rule of package game", at, w.field)
					case receiverOf(declaration) == "Game":
						t.Errorf("%s writes %s, but a Game only reads. Make it a method of Turn", at, w.field)
					case slices.Contains(reviewFields, w.field) && !slices.Contains([]string{"review.go", "earlier.go"}, filepath.Base(at.Filename)):
						t.Errorf("%s writes %s, which only review.go and the conversion may", at, w.field)
					default:
						byTheGame++
					}
				}
			}
		}
	}
	if t.Logf("the game has %d writes", byTheGame); byTheGame < 100 {
		t.Error("this test no longer sees them")
	}
}

// The API trims and fills in these, in its own copies from a snapshot, to make its answers. It cannot store them.
var fieldsOfAnswers = []string{"Job.Spec", "Job.Copied", "Job.Result"}

var reviewFields = []string{"Job.Review", "Job.Recall"}

func packagesThatReachTheRecords(t *testing.T) []*packages.Package {
	listing, err := exec.Command("go", "list", "-f", `{{range .Deps}}{{if eq . "`+recordsPackage+`"}}{{$.ImportPath}}{{end}}{{end}}`, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	mode := packages.NeedName | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	loaded, err := packages.Load(&packages.Config{Mode: mode}, strings.Fields(string(listing))...)
	if err != nil || packages.PrintErrors(loaded) > 0 {
		t.Fatal("the packages do not load: ", err)
	}
	return loaded
}

func receiverOf(d ast.Decl) string {
	if f, ok := d.(*ast.FuncDecl); ok && f.Recv != nil {
		return types.ExprString(f.Recv.List[0].Type)
	}
	return ""
}

type write struct {
	pos   token.Pos
	field string // such as Job.Alarm
}

// changesItsArgument matches the functions that write through their first.
var changesItsArgument = regexp.MustCompile(`^(clear|copy|proto\.(Merge|Reset)|slices\.(Sort|SortFunc|SortStableFunc|Reverse|Insert|Replace|(Delete|Compact)(Func)?))$`)

// writesIn finds assignments to a record or through one of its fields, addresses of fields, and calls that change one in place.
func writesIn(root ast.Node, info *types.Info) (found []write) {
	note := func(targets ...ast.Expr) {
		for _, target := range targets {
			if field := fieldOnTheWayTo(target, info); field != "" {
				found = append(found, write{target.Pos(), field})
			}
		}
	}
	ast.Inspect(root, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.AssignStmt:
			note(n.Lhs...)
		case *ast.IncDecStmt:
			note(n.X)
		case *ast.RangeStmt:
			note(n.Key, n.Value)
		case *ast.UnaryExpr:
			if _, isNew := n.X.(*ast.CompositeLit); n.Op == token.AND && !isNew {
				note(n.X)
			}
		case *ast.CallExpr:
			if changesItsArgument.MatchString(types.ExprString(n.Fun)) {
				note(&ast.StarExpr{Star: n.Pos(), X: n.Args[0]})
			}
		}
		return true
	})
	return found
}

func fieldOnTheWayTo(target ast.Expr, info *types.Info) string {
	switch e := ast.Unparen(target).(type) {
	case *ast.SelectorExpr:
		if s := info.Selections[e]; s != nil && s.Kind() == types.FieldVal {
			holder := s.Recv()
			for _, embedded := range s.Index()[:len(s.Index())-1] {
				holder = pointee(holder).Underlying().(*types.Struct).Field(embedded).Type()
			}
			if name := recordName(holder); name != "" {
				return name + "." + e.Sel.Name
			}
		}
		return fieldOnTheWayTo(e.X, info)
	case *ast.IndexExpr:
		return fieldOnTheWayTo(e.X, info)
	case *ast.StarExpr:
		if name := recordName(info.TypeOf(e.X)); name != "" {
			return "a whole " + name
		}
		return fieldOnTheWayTo(e.X, info)
	}
	return ""
}

func pointee(t types.Type) types.Type {
	if p, ok := types.Unalias(t).(*types.Pointer); ok {
		t = p.Elem()
	}
	return types.Unalias(t)
}

func recordName(t types.Type) string {
	named, ok := pointee(t).(*types.Named)
	if ok && slices.Contains([]string{recordsPackage + ".Job", recordsPackage + ".Attempt", recordsPackage + ".Draw", module + "proto/twinstep/v1.Dispute"}, named.String()) {
		return named.Obj().Name()
	}
	return ""
}
