package main

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
)

func TestADropNamesTheWholeDeclaration(t *testing.T) {
	late := &api.Watermark{Column: "it's $time", Lateness: durationpb.New(15 * time.Minute)}
	for want, table := range map[string]*api.Table{
		"": {Name: "t"},
		"braid declare t --sites a,b --seal-by day --date made":        {Name: "t", DeclaredSites: []string{"a", "b"}, SealBy: []string{"day"}, Date: "made"},
		"braid declare t --watermark ts":                               {Name: "t", Watermark: &api.Watermark{Column: "ts"}},
		`braid declare t --watermark 'it'\''s $time' --lateness 15m0s`: {Name: "t", Watermark: late},
		"braid declare t --irregular":                                  {Name: "t", Irregular: true},
	} {
		if got := declarationOf(table); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
