package load_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/run/load"
)

func TestALoadMakesGoodOnlyTheFilesThatItCouldSee(t *testing.T) {
	s := startSite(t, 1)
	const day, good, bad = "day=2027-01-04", "k\n1\n", "k\n10\n1,2\n"
	// A step loads some paths, points the link "current" at a folder, or removes or mends a file.
	for table, c := range map[string]struct {
		steps []string
		owed  bool
	}{
		"moved_link":       {[]string{"link monday", "fail current", "link tuesday", "load current"}, true},
		"moved_link_above": {[]string{"link monday", "fail current/" + day, "link tuesday", "load current/" + day}, true},
		"same_link":        {[]string{"link monday", "fail current", "mend monday/" + day + "/bad.csv", "load current/" + day}, false},
		"late_link":        {[]string{"fail current", "link tuesday", "load current"}, false},
		"late_move":        {[]string{"link empty", "fail current/" + day, "link tuesday", "load current/" + day}, false},
		"mended_by_link":   {[]string{"link monday", "fail monday", "mend monday/" + day + "/bad.csv", "load current"}, false},
		"mended_past_link": {[]string{"link monday", "fail current", "mend monday/" + day + "/bad.csv", "load monday"}, false},
		"mended_elsewhere": {[]string{"link monday", "fail current", "mend tuesday/" + day + "/bad.csv", "mend tuesday/" + day + "/good.csv", "link tuesday", "load current"}, true},
		"hidden":           {[]string{"fail tuesday/" + day + "/_late", "load tuesday/" + day}, true},
		"hidden_in_a_glob": {[]string{"fail tuesday/" + day + "/_late", "load tuesday/" + day + "/*"}, true},
		"hidden_too":       {[]string{"fail " + day + " " + day + "/_late/" + day, "load " + day}, true},
		"same_hidden":      {[]string{"fail .spool", "mend .spool/" + day + "/bad.csv", "load .spool/" + day}, false},
		"beside_hidden":    {[]string{"fail monday/*", "mend monday/" + day + "/bad.csv", "load monday"}, false},
		"bad_file_removed": {[]string{"fail monday", "remove monday/" + day + "/bad.csv", "load monday"}, true},
		"missing_hidden":   {[]string{"fail tuesday/" + day + "/_missing", "load tuesday/" + day}, true},
	} {
		dir := s.write(t.TempDir(), "monday/"+day+"/bad.csv", bad, "monday/"+day+"/good.csv", good, "monday/_logs/log", "", "monday/_SUCCESS", "",
			"tuesday/"+day+"/other.csv", good, "tuesday/"+day+"/_late/late.csv", bad, "empty/_SUCCESS", "", ".spool/"+day+"/bad.csv", bad, ".spool/"+day+"/good.csv", good,
			day+"/other.csv", good, day+"/_late/"+day+"/late.csv", bad)
		for _, step := range c.steps {
			verb, name, _ := strings.Cut(step, " ")
			var paths []string
			for name := range strings.FieldsSeq(name) {
				paths = append(paths, filepath.Join(dir, name))
			}
			switch verb {
			case "link":
				s.Must(os.RemoveAll(filepath.Join(dir, "current")))
				s.Must(os.Symlink(name, filepath.Join(dir, "current")))
			case "mend":
				s.write(dir, name, fmt.Sprintf("k\n%d\n", 100+len(name)))
			case "remove":
				s.Must(os.Remove(paths[0]))
			default:
				if strings.HasSuffix(name, "*") {
					paths, _ = filepath.Glob(paths[0])
				}
				if _, err := load.Files(s.Context(), s.At("a"), s.pool, load.Spec{Table: table, Paths: paths, Loader: "dock", Receipts: s.receipts}); (err != nil) != (verb == "fail") {
					t.Fatalf("%s, %s: %v", table, step, err)
				}
			}
		}
		if err := s.At("a").Seal(s.Context(), table, day); (err != nil) != c.owed {
			t.Errorf("%s: a seal should be refused just if files are owed (%v), and gave %v", table, c.owed, err)
		}
	}
}
