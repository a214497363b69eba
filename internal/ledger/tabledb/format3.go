package tabledb

import (
	"bytes"

	"braid/internal/ledger/kv"
)

// IsBeforeFormat3 recognises a load of an earlier format, which had its list of splits in the ledger. The value must be Intact.
func IsBeforeFormat3(key, value []byte) bool {
	return bytes.HasPrefix(key, []byte(LoadPrefix)) && kv.Decode(value, new(Load)) != nil
}
