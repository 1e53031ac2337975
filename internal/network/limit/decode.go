// Package limit bounds what one caller can cost a server: the memory that its
// messages decode to, the time for which it can hold a request open, and its
// number of connections and requests. It also bounds the memory of all together.
//
// Nothing here counts by IP address, since a whole fleet may be behind one.
package limit

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Messages bounds each message that a handler receives, by its size and by the
// messages nested in it. Size alone is not enough: an empty one takes two bytes
// on the wire, and a hundred in memory.
func Messages(maxBytes, maxNested int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxBytes),
		connect.WithCompression("gzip", nil, nil), // it costs more than it saves on hashes and floats
		connect.WithCodec(binaryCodec{maxNested}),
		connect.WithCodec(jsonCodec{"json", maxNested}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8", maxNested}),
	)
}

// Unmarshal decodes m unless it holds more than maxNested messages. It drops
// unknown fields, which would otherwise ride along into the log.
func Unmarshal(data []byte, m proto.Message, maxNested int) error {
	if nested(data, m.ProtoReflect().Descriptor(), maxNested) > maxNested {
		return tooMany(maxNested)
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, m)
}

// nested counts the messages in data, and stops once they are more than room.
// It leaves malformed data for the decoder to refuse.
func nested(data []byte, of protoreflect.MessageDescriptor, room int) (count int) {
	for len(data) > 0 && count <= room {
		number, kind, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 {
			break
		}
		data = data[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, kind, data)
		if valueBytes < 0 {
			break
		}
		if field := of.Fields().ByNumber(number); field != nil && field.Message() != nil && kind == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(data)
			count += 1 + nested(value, field.Message(), room-count-1)
		}
		data = data[valueBytes:]
	}
	return count
}

func tooMany(maxNested int) error { return fmt.Errorf("the message holds over %d others", maxNested) }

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
	if bytes.Count(data, []byte("{"))-1 > c.maxNested {
		return tooMany(c.maxNested)
	}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, m.(proto.Message))
}
