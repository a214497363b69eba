package main

// This file packs a stopped cluster's folder into a sample, and unpacks it on another machine and in another year.

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/node"
)

var sampleNodes = []piece.Node{"a/0", "b/0", "c/0"}

func archiveSample(dir, to string) error {
	file, err := os.Create(to)
	if err != nil {
		return err
	}
	packer, _ := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression)) // the option is sound
	archive := tar.NewWriter(packer)
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || path.Ext(name) == ".tmp" { // etcd's next log, which is empty
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, name))
		if err == nil {
			err = archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(data)), Mode: 0o600})
		}
		if err == nil {
			_, err = archive.Write(data)
		}
		return err
	})
	return errors.Join(err, archive.Close(), packer.Close(), file.Close())
}

func writeSampleFile(t *testing.T, path string, data []byte) {
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)); err != nil {
		t.Fatal(err)
	}
}

// adoptSample puts a sample in the place of a cluster that has been prepared. It keeps that one's addresses, and
// renews the nodes' certificates, as they would have done themselves. The data folders are just as the sample has them.
func adoptSample(t *testing.T, sample string, p node.Prepared) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	configs, addresses := map[piece.Node]node.Config{}, map[string][]string{}
	for _, name := range sampleNodes {
		c, err := node.ReadConfig(p.Config(name))
		check(errors.Join(err, os.RemoveAll(filepath.Dir(p.Config(name)))))
		configs[name], addresses[string(name.Site())] = c, []string{c.Address}
	}
	check(unpackSample(t, sample, string(p)))
	for name, c := range configs {
		old, err := node.ReadConfig(p.Config(name))
		c.AdminTokenHash = old.AdminTokenHash
		check(errors.Join(err, c.Write(p.Config(name))))
		authority, err := pki.LoadAuthority(c.Identity)
		check(err)
		identity, err := authority.Issue(name)
		check(err)
		check(identity.Save(c.Identity))
	}
	profiles, _ := filepath.Glob(p.Profile("*"))
	for _, path := range profiles {
		profile, err := client.ReadProfile(path)
		profile.Addresses = addresses[profile.Site]
		check(errors.Join(err, os.Remove(path), profile.Write(path)))
	}
}

func unpackSample(t *testing.T, sample, dir string) error {
	packed, err := os.ReadFile(sample)
	if err != nil {
		return err
	}
	unpacker, err := zstd.NewReader(bytes.NewReader(packed))
	if err != nil {
		return err
	}
	defer unpacker.Close()
	for archive := tar.NewReader(unpacker); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		data, err := io.ReadAll(archive)
		if err != nil {
			return err
		}
		writeSampleFile(t, filepath.Join(dir, header.Name), data)
	}
}
