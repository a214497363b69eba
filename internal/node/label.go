package node

// This file reads a data folder's label, and brings a folder of an earlier format up to date (docs/formats.md).

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"sigs.k8s.io/yaml"

	"braid/internal/base/codec"
	"braid/internal/base/crash"
	"braid/internal/base/look"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger/voter"
)

// oldestFormat is the first disk format that this release opens.
const oldestFormat = 3

// labelFiles have the same label. A format is never guessed, so with only one, a damaged file would keep the node down.
var labelFiles = []string{"label.yaml", "label-copy.yaml"}

// A dataLabel says what a data folder is, and whose.
type dataLabel struct {
	Format int        `json:"format"`
	Node   piece.Node `json:"node"`
	// From is the format that parts of the folder may still have, while it is being upgraded.
	From int `json:"upgrading_from,omitempty"`
}

// upgradeData can be cut short at any point, and run again. It first raises the label, so that no earlier release
// opens a folder that has begun to change. Formats 4 and 5 need nothing more.
func (c Config) upgradeData() error {
	label, err := c.readLabel()
	if err != nil {
		return err
	}
	if err := codec.CheckVersion(c.Data, label.Format, codec.DiskFormat); err != nil {
		return err
	}
	switch {
	case label.Format < oldestFormat:
		return fmt.Errorf("%s is in format %d, and this braid opens none before %d: run the release that wrote it", c.Data, label.Format, oldestFormat)
	case label.Node != c.Name:
		return fmt.Errorf("%s belongs to %s, not %s: name another folder, or empty this one", c.Data, label.Node, c.Name)
	case cmp.Or(label.From, label.Format) == 3:
		if err := c.writeLabel(dataLabel{codec.DiskFormat, c.Name, 3}); err != nil {
			return err
		}
		if err := voter.UpgradeFormat3(c.LedgerDir()); err != nil {
			return fmt.Errorf("upgrade %s from format 3: %w; make room on its disk or, if it is damaged and most voters are up, delete it", c.LedgerDir(), err)
		}
		crash.DataUpgraded.Reach()
	}
	return c.writeLabel(dataLabel{Format: codec.DiskFormat, Node: c.Name})
}

// readLabel gives a new label for a folder that no node has used. If the copies differ, an upgrade was cut short
// between them, and the one with the higher format counts.
func (c Config) readLabel() (newest dataLabel, err error) {
	for _, name := range labelFiles {
		text, failed := os.ReadFile(filepath.Join(c.Data, name))
		if !errors.Is(failed, fs.ErrNotExist) {
			err = cmp.Or(err, failed)
		}
		var label dataLabel
		if yaml.Unmarshal(text, &label) == nil && label.Format > newest.Format && pki.CheckName(label.Node) == nil {
			newest = label
		}
	}
	if newest.Format > 0 {
		return newest, nil
	} else if err != nil {
		return newest, err
	}
	if look.MayExist(c.StoreDir()) || voter.HasRun(c.LedgerDir()) {
		return newest, fmt.Errorf("%s has been used, and its %s is missing or damaged, so its format is unknown: copy that file from a node "+
			"that last ran the same release, and put this node's name in it; or empty the folder, and the node gets its data back from others", c.Data, labelFiles[0])
	}
	if others, err := look.List(c.TempDir(), "*"); err != nil {
		return newest, err
	} else if len(others) > 0 { // a node makes its store before it uses tmp, which it empties at each start
		return newest, fmt.Errorf("%s is not a node's folder, and the node would delete what is in %s: name another folder, or empty this one", c.Data, c.TempDir())
	}
	return dataLabel{Format: codec.DiskFormat, Node: c.Name}, nil
}

// writeLabel writes only the copies that differ. Earlier releases read just the first, so that one must be written.
func (c Config) writeLabel(label dataLabel) error {
	text, err := yaml.Marshal(label)
	if err != nil {
		return err
	}
	for i, name := range labelFiles {
		path := filepath.Join(c.Data, name)
		if old, _ := os.ReadFile(path); bytes.Equal(old, text) {
			continue
		}
		if err := pki.WriteSecret(path, text); err != nil && i == 0 {
			return err
		} else if err != nil { // a full disk must not keep a node down
			slog.Warn("the data folder's label has no second copy", "err", err)
		}
		crash.HalfLabelled.Reach()
	}
	return nil
}
