package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A mutation replaces some bytes of one file.
type mutation struct {
	path, function string
	line           int
	what           string // for people
	source         []byte
	from, to       int
	replacement    string
}

func (m mutation) String() string {
	return fmt.Sprintf("%s:%d %s: %s", filepath.ToSlash(m.path), m.line, m.function, m.what)
}

func (m mutation) apply() []byte {
	return slices.Concat(m.source[:m.from], []byte(m.replacement), m.source[m.to:])
}

// findAll returns every mutation of some files, and of the files in some folders.
func findAll(paths []string) (all []mutation, err error) {
	for _, path := range paths {
		files := []string{filepath.Clean(path)}
		if filepath.Ext(path) != ".go" {
			files, _ = filepath.Glob(filepath.Join(path, "*.go"))
		}
		for _, file := range slices.DeleteFunc(files, func(file string) bool { return strings.HasSuffix(file, "_test.go") }) {
			source, err := os.ReadFile(file)
			if err != nil {
				return nil, err
			}
			found, err := find(file, source)
			if err != nil {
				return nil, err
			}
			all = append(all, found...)
		}
	}
	return all, nil
}

// offByOne moves the boundary of a comparison.
var offByOne = map[token.Token]token.Token{token.LSS: token.LEQ, token.LEQ: token.LSS, token.GTR: token.GEQ, token.GEQ: token.GTR}

// find returns the mutations of one file. They are the mistakes that people make: a check
// or a part of one is missing, a step is forgotten, or a bound is off by one. The code that
// is switched off stays in place, so that no variable or import becomes unused.
func find(path string, source []byte) (found []mutation, err error) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	var function string
	offset := func(p token.Pos) int { return positions.Position(p).Offset }
	text := func(n ast.Node) string { return string(source[offset(n.Pos()):offset(n.End())]) }
	add := func(n ast.Node, replacement, verdict string) {
		what := fmt.Sprintf("`%.100s` %s", strings.Join(strings.Fields(text(n)), " "), verdict)
		found = append(found, mutation{path, function, positions.Position(n.Pos()).Line, what, source, offset(n.Pos()), offset(n.End()), replacement})
	}
	never := func(e ast.Expr) { add(e, "(false && ("+text(e)+"))", "is never true") }
	always := func(e ast.Expr) { add(e, "(true || ("+text(e)+"))", "is always true") }
	// The parts of a chain of || are switched off one by one, so the whole need not be.
	condition := func(e ast.Expr) {
		if !isChain(e, token.LOR) {
			never(e)
		}
	}
	skipEach := func(statements []ast.Stmt) {
		for _, s := range statements {
			if hasOnlyEffects(s) {
				add(s, "if false { "+text(s)+" }", "is skipped")
			}
		}
	}

	for _, declaration := range file.Decls {
		f, ok := declaration.(*ast.FuncDecl)
		if !ok {
			continue
		}
		function = f.Name.Name
		ast.Inspect(f, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.BlockStmt:
				skipEach(n.List)
			case *ast.CaseClause:
				skipEach(n.Body)
			case *ast.IfStmt:
				condition(n.Cond)
			case *ast.SwitchStmt:
				for _, clause := range n.Body.List {
					for _, e := range clause.(*ast.CaseClause).List {
						if n.Tag == nil {
							condition(e)
						}
					}
				}
			case *ast.CallExpr:
				if name, ok := n.Fun.(*ast.Ident); ok && (name.Name == "min" || name.Name == "max") && len(n.Args) == 2 {
					for i, kept := range n.Args {
						add(n, fmt.Sprintf("%s(%s, %[2]s+0*(%s))", name.Name, text(kept), text(n.Args[1-i])), fmt.Sprintf("is always argument %d", i+1))
					}
				}
			case *ast.BinaryExpr:
				for _, operand := range []ast.Expr{n.X, n.Y} {
					if n.Op == token.LAND && !isChain(operand, n.Op) {
						always(operand)
					} else if n.Op == token.LOR && !isChain(operand, n.Op) {
						never(operand)
					}
				}
				if other, ok := offByOne[n.Op]; ok {
					add(n, text(n.X)+other.String()+" "+text(n.Y), "has "+other.String())
				}
			}
			return true
		})
	}
	return found, nil
}

func isChain(e ast.Expr, op token.Token) bool {
	b, ok := ast.Unparen(e).(*ast.BinaryExpr)
	return ok && b.Op == op
}

// hasOnlyEffects reports whether a statement declares nothing, and so can be left out.
func hasOnlyEffects(s ast.Stmt) bool {
	switch s := s.(type) {
	case *ast.ExprStmt, *ast.IncDecStmt, *ast.DeferStmt:
		return true
	case *ast.AssignStmt:
		return s.Tok != token.DEFINE
	}
	return false
}
