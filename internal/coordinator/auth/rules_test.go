package auth

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func TestEveryProcedureHasARule(t *testing.T) {
	procedures := 0
	for _, schema := range []protoreflect.FullName{"twinstep.v1", "twinstep.ledger"} {
		protoregistry.GlobalFiles.RangeFilesByPackage(schema, func(file protoreflect.FileDescriptor) bool {
			for i := range file.Services().Len() {
				service := file.Services().Get(i)
				for j := range service.Methods().Len() {
					procedures++
					path := fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name())
					if _, ok := rules[path]; !ok {
						t.Errorf("%s has no rule", path)
					}
				}
			}
			return true
		})
	}
	if procedures != len(rules) {
		t.Errorf("there are %d procedures and %d rules", procedures, len(rules))
	}
}
