package follow

// This file knows the names that rotations give to files.

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"braid/internal/base/fileformat"
)

// rotation matches what logrotate adds to a name: a number or a date.
var rotation = regexp.MustCompile(`[.-][0-9][0-9_-]*$`)

func withoutRotation(path string) string {
	return rotation.ReplaceAllString(fileformat.UncompressedName(path), "")
}

// unrotated gives the name that says a file's format, such as scans.csv for scans.csv.2.gz.
func unrotated(path string) string {
	if plain := withoutRotation(path); fileformat.ByName(plain) != "" {
		return plain
	}
	return path
}

// plainName is for a copy, which is never compressed.
func (f *file) plainName() string {
	name := filepath.Base(unrotated(f.Path))
	if f.Format.IsText() {
		return fileformat.UncompressedName(name)
	}
	return name
}

// stemOf gives a file's name up to its first dot.
func stemOf(path string) string {
	stem, _, _ := strings.Cut(filepath.Base(path), ".")
	return stem
}

// dated matches the place at which log4j and its like put a date or a number into a name.
var dated = regexp.MustCompile(`[._-][0-9]`)

// stemsBehind lists the stems of the files of which one with this path may be a rotation.
func stemsBehind(path string) []string {
	stem := stemOf(path)
	stems := []string{stem}
	for _, place := range dated.FindAllStringIndex(stem, -1) {
		stems = append(stems, stem[:place[0]])
	}
	return stems
}

// isNamedAfter reports whether a rotation may have given a file of the old path the new one.
func isNamedAfter(path, old string) bool {
	name, was := fileformat.UncompressedName(filepath.Base(path)), fileformat.UncompressedName(filepath.Base(old))
	if plain := withoutRotation(was); name == was || withoutRotation(name) == was {
		return true
	} else if plain != was && withoutRotation(name) == plain { // but batch-1 and batch-2 are two files
		return filepath.Ext(plain) != "" || was[len(plain)] == '.'
	}
	rest, isLonger := strings.CutPrefix(name, strings.TrimSuffix(was, filepath.Ext(was)))
	return isLonger && dated.MatchString(rest[:min(len(rest), 2)])
}

// areOfOneLog reports whether two files may be a log and its rotation, or two of its rotations.
func areOfOneLog(a, b string) bool {
	first := func(path string) string { return slices.Min(stemsBehind(path)) }
	return filepath.Dir(a) == filepath.Dir(b) && first(a) == first(b)
}

func looksRotated(path string) bool {
	return withoutRotation(path) != path || len(stemsBehind(path)) > 1
}

// withoutDate gives app.json for app-2027-01-04.1.json.gz.
func withoutDate(path string) string {
	return filepath.Join(filepath.Dir(path), slices.Min(stemsBehind(path))+filepath.Ext(withoutRotation(path)))
}
