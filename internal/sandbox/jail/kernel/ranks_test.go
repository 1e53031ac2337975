package kernel

import (
	"reflect"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// What a private call could reach of another lane's would depend on the schedule, and so convict an honest worker.
func TestPrivateCallsHaveNoWayToSharedTables(t *testing.T) {
	allowed := map[reflect.Type]bool{}
	for _, value := range []any{privateCalls{}, exchange{}, addressSpace{}, mapping{}, meter{}, placeUse{}} {
		allowed[reflect.TypeOf(value)] = true
	}
	var walk func(reflect.Type, string)
	walk = func(of reflect.Type, way string) {
		switch {
		case way == ".mm.fs" || of == reflect.TypeFor[Memory]() || of == reflect.TypeFor[image.Image](): // the first is nil, and the last never changes
		case of.Kind() == reflect.Pointer || of.Kind() == reflect.Slice || of.Kind() == reflect.Array || of.Kind() == reflect.Map:
			walk(of.Elem(), way)
		case allowed[of]:
			for field := range of.Fields() {
				walk(field.Type, way+"."+field.Name)
			}
		case of.Kind() == reflect.Func || of.Kind() == reflect.Interface || of.Kind() == reflect.Struct && !isHarmless[of.String()]:
			t.Errorf("privateCalls%s leads to %v", way, of)
		}
	}
	walk(reflect.TypeFor[privateCalls](), "")
}

var isHarmless = map[string]bool{"mail.World": true, "mail.Exchange": true, "image.Span": true}
