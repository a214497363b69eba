package house

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// manualBudgets has the most words, as wc counts them, for the pages under each heading of the manual's index.
var manualBudgets = map[string]int{"Start": 2500, "Use": 8000, "Operate": 7500, "Reference": 8000, "Internals": 4000}

var siblingPage = regexp.MustCompile(`\]\(([a-z-]+\.md)\)`)

// A manual grows by a sentence for each fix. What a user can neither predict nor act on belongs in a package's comment or in the journal.
func TestEachPartOfTheManualKeepsToItsBudget(t *testing.T) {
	const docs = "../../docs/"
	read := func(page string) string {
		text, err := os.ReadFile(docs + page)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	listed := map[string]bool{"README.md": true}
	for _, part := range strings.Split(read("README.md"), "\n## ")[1:] {
		title, _, _ := strings.Cut(part, "\n")
		words := 0
		for _, link := range siblingPage.FindAllStringSubmatch(part, -1) {
			listed[link[1]] = true
			words += len(strings.Fields(read(link[1])))
		}
		if words > manualBudgets[title] {
			t.Errorf("the part %q has %d words; the most is %d", title, words, manualBudgets[title])
		}
	}
	pages, _ := filepath.Glob(docs + "*.md") // the pattern is sound
	for _, page := range pages {
		if !listed[filepath.Base(page)] {
			t.Errorf("%s is in no part of the index, so no budget counts it", page)
		}
	}
}
