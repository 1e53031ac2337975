// Package limit bounds what one caller can cost a server: the memory that its
// messages decode to, the time for which it can hold a request open, and its
// number of connections and requests. It also bounds the memory of all together.
//
// Nothing here counts by IP address, since a whole fleet may be behind one.
package limit

import (
	"bytes"
	"context"
	"fmt"
	"reflect"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// What a message, and an element of a list, take in memory besides their contents.
	messageBytes, elementBytes = 192, 24
	// Besides its nested messages, a message may hold this many times as many strings and numbers in its lists.
	elementsPerMessage = messageBytes / elementBytes
)

// Messages bounds each message that a handler receives, by its size and by the
// messages and lists in it. Size alone is not enough: an empty one takes two bytes
// on the wire, and a hundred in memory. It also charges the caller for that memory.
func Messages(maxBytes, maxNested int) connect.HandlerOption {
	return messages(maxBytes, maxNested, nil)
}

func messages(maxBytes, maxNested int, claim *claim) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxBytes),
		connect.WithInterceptors(weigher{}),
		connect.WithCompression("gzip", nil, nil), // it costs more than it saves on hashes and floats
		connect.WithCodec(claim.before(binaryCodec{maxNested})),
		connect.WithCodec(claim.before(jsonCodec{"json", maxNested})),
		connect.WithCodec(claim.before(jsonCodec{"json; charset=utf-8", maxNested})),
	)
}

// Unmarshal decodes m unless it holds more than maxNested messages, or too long lists. It drops
// unknown fields, which would otherwise ride along into the log.
func Unmarshal(data []byte, m proto.Message, maxNested int) error {
	left := room{maxNested, elementsPerMessage * maxNested}
	if left.take(data, m.ProtoReflect().Descriptor()); left.exceeded() {
		return tooMany(maxNested)
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, m)
}

// room is how much more a message may hold.
type room struct{ messages, elements int }

func (r *room) exceeded() bool { return r.messages < 0 || r.elements < 0 }

// take counts what is in data, until there is no room. It leaves malformed data for the decoder to refuse.
func (r *room) take(data []byte, of protoreflect.MessageDescriptor) {
	for len(data) > 0 && !r.exceeded() {
		number, kind, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 {
			break
		}
		data = data[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, kind, data)
		if valueBytes < 0 {
			break
		}
		switch field := of.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil && kind == protowire.BytesType:
			value, _ := protowire.ConsumeBytes(data)
			r.messages--
			r.take(value, field.Message())
		case !field.IsList():
		case kind == protowire.BytesType && field.Kind() != protoreflect.StringKind && field.Kind() != protoreflect.BytesKind:
			packed, _ := protowire.ConsumeBytes(data)
			for _, b := range packed {
				r.elements -= int(1 - b>>7) // the last byte of a number
			}
		default:
			r.elements--
		}
		data = data[valueBytes:]
	}
}

// takeJSON counts an element for each comma in a list.
func (r *room) takeJSON(data []byte) {
	r.messages -= bytes.Count(data, []byte("{")) - 1
	var open []byte
	for i, quoted := 0, false; i < len(data) && !r.exceeded(); i++ {
		switch c := data[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '[':
			open, r.elements = append(open, c), r.elements-1
		case c == '{':
			open = append(open, c)
		case len(open) == 0:
		case c == ']' || c == '}':
			open = open[:len(open)-1]
		case c == ',' && open[len(open)-1] == '[':
			r.elements--
		}
	}
}

func tooMany(maxNested int) error {
	return fmt.Errorf("the message holds over %d others, or over %d items in its lists", maxNested, elementsPerMessage*maxNested)
}

// Overhead returns the memory that a message takes beyond its size on the wire.
func Overhead(m proto.Message) int { return overhead(m.ProtoReflect()) }

func overhead(m protoreflect.Message) int {
	bytes := max(messageBytes, int(reflect.TypeOf(m.Interface()).Elem().Size()))
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsMap():
			bytes += messageBytes * value.Map().Len()
		case field.IsList() && field.Message() == nil:
			bytes += elementBytes * value.List().Len()
		case field.IsList():
			for list, i := value.List(), 0; i < list.Len(); i++ {
				bytes += overhead(list.Get(i).Message())
			}
		case field.Message() != nil:
			bytes += overhead(value.Message())
		}
		return true
	})
	return bytes
}

// A weigher charges for the [Overhead] of each message that a handler receives.
type weigher struct{}

func (weigher) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		keep(ctx, request.Any())
		return next(ctx, request)
	}
}

func (weigher) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (weigher) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, weighedStream{stream, ctx})
	}
}

type weighedStream struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (s weighedStream) Receive(m any) error {
	err := s.StreamingHandlerConn.Receive(m)
	if err == nil {
		keep(s.ctx, m)
	}
	return err
}

// The codecs are given only generated messages.

type binaryCodec struct{ maxNested int }

func (binaryCodec) Name() string                  { return "proto" }
func (binaryCodec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

func (binaryCodec) MarshalAppend(buffer []byte, m any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, m.(proto.Message))
}

func (c binaryCodec) Unmarshal(data []byte, m any) error {
	return Unmarshal(data, m.(proto.Message), c.maxNested)
}

type jsonCodec struct {
	name      string
	maxNested int
}

func (c jsonCodec) Name() string                { return c.name }
func (jsonCodec) Marshal(m any) ([]byte, error) { return protojson.Marshal(m.(proto.Message)) }

func (c jsonCodec) Unmarshal(data []byte, m any) error {
	left := room{c.maxNested, elementsPerMessage * c.maxNested}
	if left.takeJSON(data); left.exceeded() {
		return tooMany(c.maxNested)
	}
	// People write JSON. To ignore a mistyped field would be to carry out what nobody asked for.
	return protojson.Unmarshal(data, m.(proto.Message))
}
