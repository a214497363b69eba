package piece

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"
)

// A Site is a cluster.
type Site string

// A Node is one process with its own disk, named "site/name".
type Node string

// Site is the site that the node belongs to.
func (n Node) Site() Site {
	site, _, _ := strings.Cut(string(n), "/")
	return Site(site)
}

// An Owner is what a file is held for: one load, or one attempt at a job. Its
// id is never reused, and is safe as a file name.
type Owner string

// A Hash is the SHA-256 of a file, and its name.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// ParseHash reads what Hash.String wrote.
func ParseHash(text string) (Hash, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(Hash{}) {
		return Hash{}, fmt.Errorf("%q is not a file's hash", text)
	}
	return Hash(raw), nil
}

// A File is immutable, and checked whenever it is read or received.
type File struct {
	Hash Hash  `cbor:"Hash"`
	Size int64 `cbor:"Size"`
}

// An ID names a stage, a share or a layout by what it contains. The zero ID
// names nothing.
type ID [12]byte

// Name derives an ID from plain data. Equal data gives equal IDs on every node.
func Name(contents ...any) ID {
	sum := sha256.New()
	if err := json.NewEncoder(sum).Encode(contents); err != nil {
		panic(fmt.Sprintf("name %T: %v", contents, err))
	}
	return ID(sum.Sum(nil))
}

// String is short, for people. Use the ID itself as a key.
func (id ID) String() string { return hex.EncodeToString(id[:4]) }
