package load

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"

	"braid/internal/base/pki"
)

// tokenLength gives 50 bits, which no two of a site's loaders share by chance.
const tokenLength = 10

// DefaultLoader names the loader of a user who has not. The host's name alone would not do, since containers and machines from
// one image may share it. So it has a random token too, which is kept in a folder. Where that cannot be kept, each call gives
// a new name, and such a loader pays only the debts whose very files it loads.
func DefaultLoader(folder string) string {
	host, _ := os.Hostname() // the token tells loaders apart without it
	token := strings.ToLower(rand.Text()[:tokenLength])
	if folder != "" {
		if kept, err := keepFirst(filepath.Join(folder, "loader"), token); err == nil && len(kept) == tokenLength {
			token = kept
		}
	}
	return host + "-" + token
}

// keepFirst gives a file's text, and first writes one if there is no such file. Of commands that start at once, all get the same.
func keepFirst(path, text string) (string, error) {
	if kept, err := os.ReadFile(path); !os.IsNotExist(err) {
		return string(kept), err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return "", err
	}
	draft := path + "." + text
	defer os.Remove(draft)
	if err := pki.WriteSecret(draft, []byte(text)); err != nil {
		return "", err
	}
	if err := os.Link(draft, path); err != nil && !os.IsExist(err) {
		return "", err
	}
	kept, err := os.ReadFile(path)
	return string(kept), err
}
