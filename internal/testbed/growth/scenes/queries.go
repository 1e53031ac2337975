package main

import (
	"context"
	"io"
	"log"
	"reflect"
	"regexp"
	"runtime"

	"github.com/twinstep/twinstep/internal/coordinator/api"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/sim"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

var (
	drivesTheScheduler = regexp.MustCompile(`^(Plan|Notice|Hear|Timed)$`)
	readsTheCluster    = regexp.MustCompile(`^(List|Find|Get)`)
)

// askEverything makes each query of the scheduler and of the API once, about all batches and about the first.
// It finds them by reflection, so that a new one is counted from the day that it is written.
func (s *stage) askEverything() {
	n := node{Night: s.Night}
	s.expect("queries of the scheduler", s.callEach(s.Scheduler(), "", func(name string) bool { return !drivesTheScheduler.MatchString(name) }), 5)
	var answered int
	for _, service := range []any{api.Lab{Ledger: n, Leader: n}, api.Operator{Ledger: n, Leader: n}, api.Overview{Ledger: n, Leader: n}} {
		answered += s.callEach(service, "", readsTheCluster.MatchString) + s.callEach(service, "batch1", readsTheCluster.MatchString)
	}
	s.expect("queries of the API", answered, 30)
}

// callEach calls the chosen methods of a value, and returns how many of them came to their end.
func (s *stage) callEach(of any, batch string, chosen func(name string) bool) (ended int) {
	value := reflect.ValueOf(of)
	for i := range value.NumMethod() {
		if !chosen(value.Type().Method(i).Name) {
			continue
		}
		method := value.Method(i)
		args := make([]reflect.Value, method.Type().NumIn())
		for j := range args {
			args[j] = s.argument(method.Type().In(j), batch)
		}
		if call(method, args) {
			ended++
		}
	}
	return ended
}

func (s *stage) argument(kind reflect.Type, batch string) reflect.Value {
	switch {
	case kind == reflect.TypeFor[context.Context]():
		return reflect.ValueOf(operatorsCall{context.Background()})
	case kind == reflect.TypeFor[ledger.Reader]():
		return reflect.ValueOf(s.Store)
	case kind.Kind() == reflect.Pointer && kind.Elem().Kind() == reflect.Struct:
		request := reflect.New(kind.Elem())
		if field := request.Elem().FieldByName("Batch"); field.Kind() == reflect.String {
			field.SetString(batch)
		}
		return request
	}
	return reflect.Zero(kind)
}

// call reports false for a method that needs a part of a node which the simulator lacks, such as its keys.
func call(method reflect.Value, args []reflect.Value) (ended bool) {
	defer func() {
		cause := recover()
		if _, isNil := cause.(runtime.Error); cause != nil && !isNil {
			log.Panic(cause)
		}
	}()
	if method.Type().IsVariadic() {
		method.CallSlice(args)
	} else {
		method.Call(args)
	}
	return true
}

// operatorsCall is a context whose caller may see everything.
type operatorsCall struct{ context.Context }

func (operatorsCall) Value(any) any { return auth.Caller{} }

// A node gives the API the simulator's ledger. It logs nothing. What the API would ask the leader is asked of the scheduler itself.
type node struct {
	*sim.Night
	api.Leader
}

func (n node) View(f func(*ledger.Ledger, ledger.Reader)) { f(n.Ledger(), n.Store) }
func (n node) Browse(f func(ledger.Reader) error) error   { return f(n.Store) }
func (n node) ViewInParts(f func(*ledger.Ledger, ledger.Reader, func())) {
	f(n.Ledger(), n.Store, func() {})
}
func (node) ProposeNow(context.Context, ...*ledgerpb.Command) error             { return nil }
func (node) ProposeEach(context.Context, ...*ledgerpb.Command) error            { return nil }
func (node) Backup(context.Context, io.Writer, func(ledger.Reader) error) error { return nil }
func (node) Running(context.Context, []uint64) *ledgerpb.ListRunningResponse    { return nil }
func (n node) Present(context.Context) (*ledgerpb.ListPresentResponse, error) {
	return n.Scheduler().Muster(), nil
}
