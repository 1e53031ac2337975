package limit

import "sync"

// Accounts keep what each caller has used. They outlast its connections, or
// dialling again would reset them, so open one only for a caller that is known.
// The zero Accounts is ready for use.
type Accounts[K comparable, A any] struct{ byCaller sync.Map }

// Of returns a caller's account, and opens it if there is none.
func (a *Accounts[K, A]) Of(caller K, open func() *A) *A {
	account, ok := a.byCaller.Load(caller)
	if !ok {
		account, _ = a.byCaller.LoadOrStore(caller, open())
	}
	return account.(*A)
}
