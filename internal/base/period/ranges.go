package period

// This file spells consecutive periods as FIRST..LAST, which keeps a command that names many of them short.

import (
	"fmt"
	"strings"
)

// longestRange keeps a mistyped year from naming thousands of partitions.
const longestRange = 1000

// Ranges joins each run of three or more consecutive periods into one word. Expand gives the same names back.
func Ranges(partitions []string) (words []string) {
	for len(partitions) > 0 {
		n := 1
		if p, dated := parseWhole(partitions[0]); dated {
			for p = p.At(p.End); n < min(len(partitions), longestRange) && p.Name == partitions[n]; p = p.At(p.End) {
				n++
			}
		}
		word := partitions[0] + ".." + partitions[n-1]
		if names, _ := Expand(word); n >= 3 && len(names) == n {
			words = append(words, word)
		} else {
			words = append(words, partitions[:n]...)
		}
		partitions = partitions[n:]
	}
	return words
}

// Expand lists the partitions of FIRST..LAST, with both ends. A word that does not begin with a period and two dots names itself.
func Expand(word string) ([]string, error) {
	first, last, cut := strings.Cut(word, "..")
	p, dated := parseWhole(first)
	if !cut || !dated {
		return []string{word}, nil
	}
	for names := []string{first}; len(names) <= longestRange; names = append(names, p.Name) {
		if p.Name == last {
			return names, nil
		}
		p = p.At(p.End)
	}
	return nil, fmt.Errorf("%s is not a range: spell both ends in full and alike, the earlier first, for at most %d partitions", word, longestRange)
}

// parseWhole reports false for a name that has more than a date, such as a region.
func parseWhole(partition string) (Period, bool) {
	p, dated := Parse(partition)
	return p, dated && p.Name == partition
}
