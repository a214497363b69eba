package fileformat

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileAndItsCopyHaveTheFormatOfItsNameOrSignatureOrFlag(t *testing.T) {
	const unknown = "does not say its format"
	for _, c := range []struct{ name, content, flag, want string }{
		{"000000_0", "PAR1", "", "Parquet"}, {"000000_0", "PAR1", "csv", "Parquet"}, {"a.0.parq", "", "", "Parquet"},
		{"a.parquet.gzip", "", "", "Parquet"}, {"a.PQ", "", "json", "Parquet"}, {"a.c000", "", "parquet", "Parquet"},
		{"a.parquet.bak", "PAR1", "", unknown}, {"manifest", "{}", "", unknown}, {"empty", "", "", unknown}, {"000000_0.gz", "", "", unknown},
		{"app.log.gz", "", "json", "JSON"}, {"app.json.1", "", "json", "JSON"}, {"a.csv", "", "json", "JSON"}, {"a.csv.bz2", "", "", "CSV"},
		{"a.csv", "PAR1,PAR2", "", "CSV"}, {"people", "ORCID,name", "csv", "CSV"}, {"a.csv", "", "xml", "--format takes"},
		{"000000_0", "ORC\x11", "", "cannot read ORC"}, {"a.snappy.orc", "", "csv", "cannot read ORC"}, {"a", "", "orc", "cannot read ORC"},
	} {
		for _, name := range []string{c.name, "0-copy" + Suffix(c.name)} {
			path := filepath.Join(t.TempDir(), name)
			if err := os.WriteFile(path, []byte(c.content), 0o600); err != nil {
				t.Fatal(err)
			}
			if format, err := Of(path, c.flag); string(format) != c.want && !(strings.Contains(c.want, " ") && strings.Contains(fmt.Sprint(err), c.want)) {
				t.Errorf("%s with --format %q is %q (%v), want %s", name, c.flag, format, err, c.want)
			}
		}
	}
}

func TestAStemKeepsWhatTellsTwoFilesApart(t *testing.T) {
	for name, want := range map[string]string{"d.1/a.CSV.xz": "d.1/a", "a.parquet": "a", "FlumeData.17": "FlumeData.17", "E2.abcd.gz": "E2.abcd"} {
		if got := Stem(name); got != want {
			t.Errorf("the stem of %s is %s, want %s", name, got, want)
		}
	}
}
