// Package secret tells what looks like a key or a token, so that it is not sent to the workers.
package secret

import (
	"bytes"
	"debug/elf"
	"io"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// Every worker, and everyone who is shown evidence, gets all of a program's files. So a file that looks like a
// credential is refused. This catches the usual mistakes, and the lab should still read the list of what is sent.

// secretPlaces are where tools keep their credentials. A name that ends in a slash is a directory, at any depth.
var secretPlaces = strings.Fields(`
	.ssh/ .gnupg/ .aws/ .azure/ .kube/ .docker/ .globus/ .password-store/ .config/gcloud/ .config/gh/ .config/rclone/ .local/share/keyrings/
	etc/ssl/private/ run/secrets/
	.netrc .pgpass .pypirc .npmrc .git-credentials .s3cfg .boto .cdsapirc .ecmwfapirc .urs_cookies .vault-token .Xauthority .env
	id_rsa id_dsa id_ecdsa id_ed25519 ssh_host_*_key krb5cc_* x509up_u* *.keytab *.pfx *.kdbx *.token etc/shadow etc/gshadow`)

// secretTexts each begin with fixed words, which can be searched for quickly. The rest tells
// a secret from the source code that parses one. They are compiled only when the words are found.
var secretTexts = []struct{ what, start, rest string }{
	{"a twinstep token", "twinstep1_", `[a-z2-7]{100}`},
	// In JSON, as in a coordinator's configuration, a line break is written \n.
	{"a private key", "PRIVATE KEY-----", `(\s|\\[rn])+([\w-]+: .*\s+)*[A-Za-z0-9+/]{40}`},
	{"a private key", "PRIVATE KEY BLOCK-----", `(\s|\\[rn])+([\w-]+: .*\s+)*[A-Za-z0-9+/]{40}`},
	{"a private key", "AGE-SECRET-KEY-1", `[A-Z0-9]{58}`},
	{"a private key", "PRIVATE+KEY+", `[^+\s]+\+[0-9a-f]{8}\+[A-Za-z0-9+/]{40}`}, // as `release key` writes
	{"an AWS key", "aws_secret_access_key", `["']?\s*[=:]\s*["']?[A-Za-z0-9+/]{40}`},
	{"an AWS key", "AWS_SECRET_ACCESS_KEY", `["']?\s*[=:]\s*["']?[A-Za-z0-9+/]{40}`},
	{"a GitHub token", "ghp_", `[A-Za-z0-9]{36}`},
	{"a GitHub token", "gho_", `[A-Za-z0-9]{36}`},
	{"a GitHub token", "github_pat_", `\w{80}`},
	{"a GitLab token", "glpat-", `[\w-]{20}`},
	{"a Slack token", "xoxb-", `\d{10}`},
}

// In says why a file with these contents must not be sent, or returns "".
func In(name string, data []byte) string {
	name = filepath.ToSlash(name)
	for _, place := range secretPlaces {
		named, _ := path.Match(place, path.Base(name))
		if named || strings.HasSuffix(name, "/"+place) || strings.HasSuffix(place, "/") && strings.Contains(name, "/"+place) {
			return "is where keys or tokens are kept"
		}
	}
	return inData(data)
}

func inData(data []byte) string { return secretText(data, bytes.HasPrefix(data, []byte(elf.ELFMAG))) }

// InAll is like [In] for contents of any size.
func InAll(contents io.Reader) (why string, err error) {
	const pieceBytes, overlapBytes = 256 << 10, 4 << 10
	var piece bytes.Buffer
	for first, isCode := true, false; why == "" && err == nil; first = false {
		piece.Next(max(0, piece.Len()-overlapBytes))
		_, err = io.CopyN(&piece, contents, pieceBytes)
		isCode = isCode || first && bytes.HasPrefix(piece.Bytes(), []byte(elf.ELFMAG))
		why = secretText(piece.Bytes(), isCode)
	}
	if err == io.EOF {
		err = nil
	}
	return why, err
}

func secretText(data []byte, isCode bool) string {
	// PKCS #12 is a sequence, whose length takes one or three bytes, and then its version. The name *.p12 may be rank 12's.
	if len(data) > 8 && (string(data[:2]) == "\x30\x82" && string(data[4:8]) == "\x02\x01\x03\x30" || string(data[:6]) == "\x30\x80\x02\x01\x03\x30") {
		return "holds a private key"
	}
	texts := secretTexts
	if isCode {
		texts = texts[:1] // libraries such as GnuTLS hold keys for their self-tests
	}
	for _, secret := range texts {
		var rest *regexp.Regexp
		for _, after, found := bytes.Cut(data, []byte(secret.start)); found; _, after, found = bytes.Cut(after, []byte(secret.start)) {
			if rest == nil {
				rest = regexp.MustCompile("^" + secret.rest)
			}
			if rest.Match(after) {
				return "holds " + secret.what
			}
		}
	}
	return ""
}

var (
	// Some words are parts of harmless ones, such as TOKENIZER and SECRETION.
	secretName       = regexp.MustCompile(`PASSW(OR)?D|PASSPHRASE|CREDENTIAL|(API|ACCESS|PRIVATE|SECRET)_?KEY|(TOKEN|SECRETS?)($|_)|^(MYSQL_PWD|SSHPASS)$`)
	addressWithLogin = regexp.MustCompile(`://[^/\s:@"']*:[^/\s@"]+@`)
)

// Variable says why a variable, as NAME=VALUE, must not be sent, or returns "".
func Variable(variable string) string {
	if name, _, _ := strings.Cut(variable, "="); secretName.MatchString(strings.ToUpper(name)) {
		return "is named like a key or a token"
	}
	return inWords(variable)
}

func inWords(words string) string {
	if strings.Contains(words, "://") && addressWithLogin.MatchString(words) {
		return "holds an address with a password"
	}
	return secretText([]byte(words), false)
}
