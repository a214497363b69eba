package codec

import (
	"errors"
	"fmt"
)

// DiskFormat is the version of a data folder and of a backup, with all that is in them. It rises whenever
// an earlier release would misread, or would lose, something that this one stores (docs/formats.md).
const DiskFormat = 16

// ErrNewer means that a later release of braid stored something in a form that this one must not read or change.
var ErrNewer = errors.New("a newer release of braid wrote it")

// CheckVersion refuses a version of a stored format that is above the newest one that this release knows.
func CheckVersion(what string, found, newest int) error {
	if found <= newest {
		return nil
	}
	return fmt.Errorf("%s is in format %d, and this braid reads only up to %d: %w; run that release or a later one", what, found, newest, ErrNewer)
}

// UnmarshalStored decodes a struct that Canonical has encoded as a map, unless its version is above the newest.
//
// The version is the number under the key 0, which sorts first. A map without that key is of version 1.
// So a format's first version takes no room, and files that are named by their hashes keep their names.
func (c Codec) UnmarshalStored(what string, newest int, data []byte, into any) error {
	var version int
	if len(data) > 2 && data[0] > majorMap<<5 && data[0] <= majorMap<<5|24 { // a map of 1 to 255 keys
		if _, _, size := readHead(data); data[size] == 0 {
			_, _ = c.decoding.UnmarshalFirst(data[size+1:], &version) // any damage is found below
		}
	}
	if err := CheckVersion(what, version, newest); err != nil {
		return err
	}
	return c.Unmarshal(data, into)
}

// WireVersion changes whenever nodes would misunderstand each other's messages or the labels in them, or a node and a client would.
const WireVersion = "21"
