package secret

import (
	"strings"
	"testing"
)

func TestCredentialsAreToldFromWhatOnlyMentionsThem(t *testing.T) {
	body, header := strings.Repeat("Ab3/", 16), "-----BEGIN EC PRIVATE"+" KEY-----"
	for _, c := range []struct {
		path, text string
		secret     bool
	}{
		{"/home/ada/.ssh/work", "", true},
		{"/home/ada/.config/gcloud/legacy/a.json", "", true},
		{"/lab/keys/admin.token", "", true},
		{"/etc/shadow", "", true},
		{"/lab/shadow", "", false},
		{"/lab/.env/lib/python3.11/site-packages/tokens.py", "", false},
		{"/lab/key", header + "\r\n" + body, true},
		{"/lab/key", header + "\nProc-Type: 4,ENCRYPTED\n\n" + body, true},
		{"/lab/account.json", `{"key": "` + header + `\n` + body, true},
		{"/lab/parser.py", `START = b"` + header + `"`, false},
		{"/lab/parser.py", `START = b"` + header + `"` + "\n" + header + "\n" + body, true},
		{"/lib/libgnutls.so", "\x7fELF" + header + "\n" + body, false},
		{"/lab/model", "\x7fELF twinstep1_" + strings.Repeat("a", 120), true},
		{"/lab/release.key", "PRIVATE+KEY+releases+0123abcd+" + body, true},
		{"/lab/restart.p12", "rank 12", false},
		{"/lab/login.p12", "\x30\x82\x09\xf1\x02\x01\x03\x30\x82", true},
		{"/lab/notes", "a token starts with twinstep1_", false},
		{"/lab/settings", "aws_secret_access_key = " + body, true},
	} {
		if why := In(c.path, []byte(c.text)); (why != "") != c.secret {
			t.Errorf("%s with %.40q: %q", c.path, c.text, why)
		}
	}
	for variable, secret := range map[string]bool{
		`A={"source":"http://data.example","contact":"ann@lab.example"}`: false, "A=ftp://ann:x@data.example": true,
		"PGPASSWORD=a": true, "CDSAPI_KEY=a": true, "AUTHTOKEN=a": true, "MYSQL_PWD=a": true, "SECRETION=1": false, "LOW_PASS=1": false,
		"HF_TOKEN=a": true, "cds_api_key=a": true, "TOKENIZERS_PARALLELISM=0": false, "A=ghp_" + strings.Repeat("a", 36): true,
	} {
		if why := Variable(variable); (why != "") != secret {
			t.Errorf("%s: %q", variable, why)
		}
	}
}

func TestASecretIsFoundAnywhereInALargeFile(t *testing.T) {
	for _, offset := range []int{0, 256<<10 - 20, 1<<20 - 2, 3 << 20} {
		text := strings.Repeat(" ", offset) + "ghp_" + strings.Repeat("a", 36) + strings.Repeat(" ", 1<<20)
		if why, err := InAll(strings.NewReader(text)); why == "" || err != nil {
			t.Errorf("at byte %d: %q, %v", offset, why, err)
		}
	}
}
