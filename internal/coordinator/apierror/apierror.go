// Package apierror builds the errors with which a node refuses a call. The code tells a client what to do next, and
// the text tells a person why.
package apierror

import (
	"fmt"

	"connectrpc.com/connect"
)

// Unavailable has the caller try again, here or at another node.
func Unavailable(format string, args ...any) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf(format, args...))
}

// Invalid is for a request that could never succeed.
func Invalid(format string, args ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, args...))
}

// NotFound is for a name that the ledger does not know.
func NotFound(format string, args ...any) error {
	return connect.NewError(connect.CodeNotFound, fmt.Errorf(format, args...))
}

// Exists is for a name that is taken.
func Exists(format string, args ...any) error {
	return connect.NewError(connect.CodeAlreadyExists, fmt.Errorf(format, args...))
}

// Precondition is for a request that does not fit how things stand.
func Precondition(format string, args ...any) error {
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(format, args...))
}
