package ledgertest

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Command wraps a command of any kind.
func Command(kind proto.Message) *ledgerpb.Command {
	command, inner := &ledgerpb.Command{}, kind.ProtoReflect()
	fields := command.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.Message() == inner.Descriptor() {
			command.ProtoReflect().Set(field, protoreflect.ValueOfMessage(inner))
			return command
		}
	}
	panic(fmt.Sprintf("%T is not a kind of command", kind))
}
