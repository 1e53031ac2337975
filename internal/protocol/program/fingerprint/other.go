//go:build !amd64 && !arm64

package fingerprint

const accelerated = false

var withAES = inSoftware
