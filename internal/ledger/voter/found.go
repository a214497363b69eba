// Package voter runs the ledger's etcd members, and finds them for other nodes.
package voter

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"braid/internal/piece"
)

const foundingFile = "founders.json"

// seats is how many voters a cluster of so many sites has. An even number would
// survive no more losses than the odd number below it.
func seats(sites int) int { return min(sites-1+sites%2, 7) }

// Founders picks a new cluster's voters: the first node of each of the first sites.
func Founders(nodes []piece.Node) []piece.Node {
	var first []piece.Node
	for _, n := range nodes {
		if !slices.ContainsFunc(first, func(f piece.Node) bool { return f.Site() == n.Site() }) {
			first = append(first, n)
		}
	}
	return first[:max(0, seats(len(first)))]
}

// Found lets the node that owns the folder start a new ledger with the other
// founders. Nothing else does, so a voter with a wiped disk never starts one.
func Found(dir string, founders []piece.Node) error {
	text, err := json.Marshal(founders)
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, foundingFile), text, 0o600)
	}
	if err != nil {
		return fmt.Errorf("found the ledger: %w", err)
	}
	return nil
}
