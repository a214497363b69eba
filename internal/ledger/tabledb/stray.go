package tabledb

// This file has the two signs that tell a stray copy from the next file of a snapshot: the partitions before it, and its
// name. Without either, the file counts, since a sound night must run unattended (journal/bugs/M2356.md).

import (
	"path"
	"slices"
	"strings"
	"time"
	"unicode"

	"braid/internal/base/fileformat"
	"braid/internal/base/partition"
	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// leastWitnessRows is what hasManyRows asks of a file. A partition with fewer says nothing of the next one's rows.
const leastWitnessRows = 32

// A series is the partitions that differ only in their time, such as all the days of one country.
// All the partitions that have no time are one series.
type series struct {
	dated bool
	rest  string
}

func seriesOf(name string) series {
	terms, dates := partition.Guess(name), period.ColumnsOf([]string{name})
	rest := slices.DeleteFunc(slices.Clone(terms), func(t partition.Term) bool {
		_, isTime := t.Value.Time()
		return isTime || dates.Has(t.Column) || partition.IsTimeField(t.Column)
	})
	if len(rest) == len(terms) {
		return series{}
	}
	return series{dated: true, rest: rest.Key()}
}

// A seriesIndex has a site's partitions of many rows.
type seriesIndex map[series][]string

func indexSeries(partitions map[string]bool) seriesIndex {
	index := seriesIndex{}
	for name := range partitions {
		of := seriesOf(name)
		index[of] = append(index[of], name)
	}
	return index
}

func seriesLoadedAt(site piece.Site, loads []Load) seriesIndex {
	partitions := map[string]bool{}
	for _, load := range loads {
		for _, p := range load.Partitions {
			// The rows of attached files were never marked as recurring, so they show nothing.
			if load.knownAt(site) && !load.IsAttached() && p.Until == 0 && p.Rows > leastWitnessRows {
				partitions[p.Name] = true
			}
		}
	}
	return indexSeries(partitions)
}

func seriesAmong(files []*loadedFile) seriesIndex {
	partitions := map[string]bool{}
	for _, f := range files {
		if f.Fingerprint.hasManyRows() {
			partitions[f.Partition] = true
		}
	}
	return indexSeries(partitions)
}

// showsCopy reports whether a source repeats a file, although its series has so far had other rows each time.
// Countries or shops may differ and still have like rows now and then, so without a time it takes the very same bytes.
func (index seriesIndex) showsCopy(s Source, f *loadedFile, rows rowIndex) bool {
	isThird := func(name string) bool { return name != s.Partition && name != f.Partition }
	// One row is enough here. A snapshot that changes fast may have few of the day before among those sampled.
	isInThird := func(row uint64) bool {
		return slices.ContainsFunc(rows[uint32(row)], func(other *loadedFile) bool { return isThird(other.Partition) })
	}
	of := seriesOf(s.Partition)
	return s.Fingerprint.hasNearlyAllRowsOf(f.Fingerprint) && (of.dated || s.content() == f.content()) &&
		slices.ContainsFunc(index[of], isThird) && !slices.ContainsFunc(f.Fingerprint.Sample, isInThird)
}

// isRenamedCopyOf reports whether a source has nearly all the rows of another day's file, under a name that the next
// snapshot would not have. A program gives that the same name, or one that follows its partition.
func (s Source) isRenamedCopyOf(other Source) bool {
	of := seriesOf(s.Partition)
	return s.Fingerprint.Name != other.Fingerprint.Name && s.Path != "" && !s.isNamedInSeries() &&
		s.Fingerprint.hasNearlyAllRowsOf(other.Fingerprint) && of.dated && of == seriesOf(other.Partition)
}

// isNamedInSeries reports whether a file's name has a number, a weekday, a month, or a word of its partition's values.
func (s Source) isNamedInSeries() bool {
	words := func(text string) []string {
		return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) })
	}
	var values []string
	for _, term := range partition.Guess(s.Partition) {
		values = append(values, words(term.Text())...)
	}
	stem := fileformat.Stem(path.Base(s.Path))
	return strings.ContainsAny(stem, "0123456789") || slices.ContainsFunc(words(stem), func(word string) bool {
		isDate := func(layout string) bool {
			_, err := time.Parse(layout, word)
			return err == nil
		}
		return slices.Contains(values, word) || slices.ContainsFunc([]string{"Mon", "Monday", "Jan", "January"}, isDate)
	})
}
